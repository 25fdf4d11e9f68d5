//! Decides whether a stopping node issues resume tokens.
//!
//! Either decision is safe. With tokens, a restart that loses the marker waits for one peer of each group instead of all,
//! and a restart that keeps it waits for that peer instead of none. See `journal/decisions/850-resume-tokens.md`.

use super::shared::{CoreInput, SharedState};
use crate::options::{NodeOptions, ResumeTokenMode};
use std::path::Path;
use std::process::{self, Command};
use std::time::Duration;
use std::{env, fs, thread};
use tokio::{sync::oneshot, time::timeout};

const SYSTEMCTL_TIMEOUT: Duration = Duration::from_secs(1);
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn issue_tokens_if_needed(shared: &SharedState, options: &NodeOptions) {
    let reason = match options.resume_tokens {
        ResumeTokenMode::Auto => predict_marker_loss(&options.shared.get_runtime_directory()).await,
        ResumeTokenMode::Always => Some("--resume-tokens is always"),
        ResumeTokenMode::Never => None,
    };
    let Some(reason) = reason else { return };
    tracing::info!(reason, "stopping: giving resume tokens to peers");
    if timeout(DELIVERY_TIMEOUT, shared.call_shards(shared.get_shard_count(), CoreInput::IssueResumeTokens))
        .await
        .is_err()
    {
        tracing::warn!(timeout = ?DELIVERY_TIMEOUT, "stopping before every peer has confirmed its resume token");
    }
}

/// Returns why the next start is expected to find no restart marker.
async fn predict_marker_loss(runtime_directory: &Path) -> Option<&'static str> {
    let mut entries = fs::read_dir(runtime_directory).into_iter().flatten().flatten();
    if !entries.any(|entry| entry.path().extension().is_some_and(|extension| extension == "marker")) {
        Some("--runtime-dir has no restart marker")
    } else if process::id() == 1 {
        Some("the container ends with this process")
    } else {
        is_system_stopping().await.then_some("the machine is shutting down")
    }
}

async fn is_system_stopping() -> bool {
    // systemd sets this variable for each service.
    if env::var_os("INVOCATION_ID").is_none() {
        return false;
    }
    let (sender, receiver) = oneshot::channel();
    thread::spawn(move || sender.send(Command::new("systemctl").arg("is-system-running").output()));
    let result = timeout(SYSTEMCTL_TIMEOUT, receiver).await;
    matches!(result, Ok(Ok(Ok(output))) if output.stdout.trim_ascii() == b"stopping")
}
