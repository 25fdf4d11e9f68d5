//! What all threads of one benchmark process share.

use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::Result;

use crate::arguments::BenchArguments;
use crate::client::{Endpoint, SigningConfig, create_tls_connector};
use crate::report::{ErrorCounts, Violations};

pub(crate) struct Context {
    pub arguments: BenchArguments,
    /// Those of `--endpoints`, followed by those of `--fallback-endpoints`.
    pub endpoints: Vec<Endpoint>,
    pub signing: SigningConfig,
    pub violations: Mutex<Violations>,
    pub error_counts: Mutex<ErrorCounts>,
}

impl Context {
    pub fn new(arguments: BenchArguments) -> Result<Self> {
        let urls = arguments.endpoints.iter().chain(&arguments.fallback_endpoints);
        let connector = create_tls_connector(arguments.ca_file.as_deref())?;
        Ok(Self {
            endpoints: urls.map(|url| Endpoint::resolve_url(url, &connector)).collect::<Result<_>>()?,
            signing: SigningConfig::load_config(arguments.credentials_file.as_deref())?,
            arguments,
            violations: Mutex::default(),
            error_counts: Mutex::default(),
        })
    }

    pub fn report_violation(&self, message: String) {
        lock_mutex(&self.violations).add_message(message);
    }

    pub fn get_first_violation(&self) -> Option<String> {
        lock_mutex(&self.violations).messages.first().cloned()
    }

    /// Reports the error of a check as a violation.
    pub fn report_error<T>(&self, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.report_violation(format!("{error:#}"))).ok()
    }
}

/// Ignores poisoning: a panic in a worker thread is propagated when the thread is joined.
pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
