//! `coppice backup`, `restore` and `export`.

use super::admin::print_response;
use crate::admin_client::{AdminClient, ClientOptions};
use crate::report::{format_backup_status, format_count};
use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use coppicedb_api::Credentials;
use coppicedb_backup::{
    JobStatus, Location, Request, RestoreScope, S3Access, TimeChoice, format_unix_ms, format_unix_time, parse_unix_time,
};
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
/// How long a command waits for an endpoint that has stopped answering during a job.
const ENDPOINT_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Args)]
#[command(next_help_heading = "S3")]
pub struct S3Options {
    /// AWS credentials file whose default key accesses the bucket; the cluster stores the key
    #[arg(long, env = "COPPICE_S3_CREDENTIALS_FILE", value_name = "FILE")]
    s3_credentials_file: Option<PathBuf>,
    /// Let each node use and renew the AWS credentials of its environment, its pod or its instance
    #[arg(long, env = "COPPICE_S3_NODE_CREDENTIALS", conflicts_with = "s3_credentials_file")]
    s3_node_credentials: bool,
    /// Server-side encryption to request for each upload [default: unchanged, at first that of the bucket]
    #[arg(long, env = "COPPICE_S3_ENCRYPTION", value_name = "TYPE")]
    #[arg(value_parser = ["AES256", "aws:kms", S3Access::BUCKET_ENCRYPTION])]
    s3_encryption: Option<String>,
    /// Request the encryption aws:kms with this key
    #[arg(long, env = "COPPICE_S3_KMS_KEY_ID", value_name = "ID", conflicts_with = "s3_encryption")]
    s3_kms_key_id: Option<String>,
    /// Address of an S3-compatible store [default: Amazon S3]
    #[arg(long, env = "COPPICE_S3_ENDPOINT", value_name = "URL")]
    s3_endpoint: Option<String>,
    /// Region of the bucket
    #[arg(long, env = "COPPICE_S3_REGION", value_name = "NAME", default_value = "us-east-1")]
    s3_region: String,
}

impl S3Options {
    pub(super) fn build_location(&self, url: String) -> Result<Location> {
        Ok(self.build_stored_location(url)?.inherit_encryption(None))
    }

    /// Leaves [`Location::inherit_encryption`] to the node, which knows the previous location.
    pub(super) fn build_stored_location(&self, url: String) -> Result<Location> {
        if !url.starts_with("s3://") {
            return Ok(Location { url, s3_access: None });
        }
        let mut access = S3Access {
            endpoint: self.s3_endpoint.clone(),
            region: self.s3_region.clone(),
            uses_node_credentials: self.s3_node_credentials,
            encryption: self.s3_encryption.clone(),
            kms_key_id: self.s3_kms_key_id.clone(),
            ..S3Access::default()
        };
        if !self.s3_node_credentials {
            let create_error = || format!("{url} requires --s3-credentials-file or --s3-node-credentials");
            let credentials = Credentials::load(self.s3_credentials_file.as_ref().with_context(create_error)?)?;
            let key = credentials.get_default_key().clone();
            access.session_token = credentials.find_session_token(&key.id).map(String::from);
            (access.access_key_id, access.secret_access_key) = (key.id, key.secret);
        }
        Ok(Location { url, s3_access: Some(access.into()) })
    }
}

#[derive(Subcommand)]
pub enum BackupCommand {
    /// Back up all tables continuously; for a running backup, change its retention or its S3 key
    Start {
        /// A directory that every node shares, as file:///PATH, or s3://BUCKET/PREFIX
        #[arg(long, env = "COPPICE_DESTINATION", value_name = "URL")]
        destination: String,
        /// How far back a restore can reach at least, such as 12h or 35d [default: unchanged, at first 7d]
        #[arg(long, env = "COPPICE_RETENTION", value_name = "DURATION", value_parser = humantime::parse_duration)]
        retention: Option<Duration>,
        #[command(flatten)]
        s3: S3Options,
    },
    /// Stop the backup; its objects stay restorable
    Stop,
    /// Show the times that can be restored
    Status,
}

pub fn run_backup_command(command: BackupCommand, client: &ClientOptions) -> Result<()> {
    let request = match command {
        BackupCommand::Start { destination, retention, s3 } => Request::BackupStart {
            destination: s3.build_stored_location(destination)?,
            retention_seconds: retention.map(|retention| retention.as_secs()),
        },
        BackupCommand::Stop => Request::BackupStop,
        BackupCommand::Status => Request::BackupStatus,
    };
    if let Request::BackupStart { destination: Location { s3_access: Some(access), .. }, .. } = &request
        && access.session_token.is_some()
    {
        eprintln!("WARNING: the key is temporary, so the backup stops when it expires; use --s3-node-credentials");
    }
    print_response(client, &request, format_backup_status).map(drop)
}

#[derive(Args)]
struct PointOptions {
    /// Unix seconds or RFC 3339 [default: the latest restorable time]
    #[arg(long, env = "COPPICE_TIME", value_name = "TIME", value_parser = parse_unix_time)]
    time: Option<u64>,
    /// Accept a --time whose state the backup cannot prove within 10 s, and print the reasons as warnings; implies --allow-unordered
    #[arg(long, env = "COPPICE_ALLOW_UNCERTAIN")]
    allow_uncertain: bool,
    /// Accept a time whose state can have the later of two unrelated writes and lack the earlier, and print a warning
    #[arg(long, env = "COPPICE_ALLOW_UNORDERED")]
    allow_unordered: bool,
    /// Read only this history of the backup, even if it may be that of a copy; a refusal lists the histories
    #[arg(long, env = "COPPICE_BACKUP_HISTORY", value_name = "ID")]
    history: Option<String>,
}

impl From<PointOptions> for TimeChoice {
    fn from(PointOptions { time, allow_uncertain, allow_unordered, history }: PointOptions) -> Self {
        Self { time, allow_uncertain, allow_unordered, history }
    }
}

#[derive(Args)]
pub struct RestoreOptions {
    /// The destination of a backup
    #[arg(long, env = "COPPICE_SOURCE", value_name = "URL")]
    source: String,
    #[command(flatten)]
    point: PointOptions,
    /// Text to append to the name of each table
    #[arg(long, env = "COPPICE_TABLE_SUFFIX", value_name = "TEXT", default_value = "", allow_hyphen_values = true)]
    table_suffix: String,
    /// Restore only this table; can be repeated [default: all tables]
    #[arg(long = "table", env = "COPPICE_TABLE", value_name = "NAME")]
    tables: Vec<String>,
    /// Restore only the items with this hash key: a string, a number, or Base64 for a binary key; can be repeated
    #[arg(long = "hash-key", env = "COPPICE_RESTORE_HASH_KEY", value_name = "VALUE", allow_negative_numbers = true)]
    hash_keys: Vec<String>,
    #[command(flatten)]
    client: ClientOptions,
    #[command(flatten)]
    s3: S3Options,
}

pub fn restore_tables(options: RestoreOptions) -> Result<()> {
    let RestoreOptions { source, point, table_suffix, tables, hash_keys, client, s3 } = options;
    let scope = RestoreScope { tables: tables.into_iter().collect(), hash_keys: hash_keys.into_iter().collect() };
    let request =
        Request::RestoreWithChoice { source: s3.build_location(source)?, choice: point.into(), table_suffix, scope };
    run_job(&client, &request.into_compatible(), |job| {
        format!("Restored {} as of {}", format_count(job.table_count, "table", "tables"), format_job_time(job))
    })
}

#[derive(Args)]
pub struct ExportOptions {
    /// Name of the table
    table: String,
    /// The directory that receives AWSDynamoDB/EXPORT_ID, as file:///PATH or s3://BUCKET/PREFIX
    #[arg(long, env = "COPPICE_DESTINATION", value_name = "URL")]
    destination: String,
    /// The backup to read [default: this cluster's]
    #[arg(long, env = "COPPICE_SOURCE", value_name = "URL")]
    source: Option<String>,
    #[command(flatten)]
    point: PointOptions,
    #[command(flatten)]
    client: ClientOptions,
    #[command(flatten)]
    s3: S3Options,
}

pub fn export_table(options: ExportOptions) -> Result<()> {
    let ExportOptions { table, destination, source, point, client, s3 } = options;
    let source = source.map(|url| s3.build_location(url)).transpose()?;
    let request = Request::ExportWithChoice {
        source,
        choice: point.into(),
        table: table.clone(),
        destination: s3.build_location(destination.clone())?,
    };
    run_job(&client, &request.into_compatible(), |job| {
        let destination = destination.trim_end_matches('/');
        let directory = job.directory.as_deref().unwrap_or_default();
        format!("Exported {table} as of {} to {destination}/{directory}", format_job_time(job))
    })
}

fn format_job_time(job: &JobStatus) -> String {
    job.time.map(format_unix_time).unwrap_or_default()
}

/// Returns a line for each known bound, after a line break.
fn format_bounds(job: &JobStatus) -> String {
    let lines = [
        ("every write that was acknowledged before", job.bounds.includes_writes_before_ms),
        ("no write that began after", job.bounds.excludes_writes_after_ms),
    ];
    let format_line =
        |(text, bound_ms): (_, Option<_>)| Some(format!("\nThe result has {text} {}", format_unix_ms(bound_ms?)));
    lines.into_iter().filter_map(format_line).collect()
}

fn format_order_warning(job: &JobStatus) -> String {
    let interval = match job.bounds.includes_writes_before_ms.zip(job.bounds.excludes_writes_after_ms) {
        Some((lower_ms, upper_ms)) => format!("between {} and {}", format_unix_ms(lower_ms), format_unix_ms(upper_ms)),
        None => "near it".into(),
    };
    let nearest_time = job.nearest_ordered_time.map(format_unix_time);
    let suggestion = nearest_time.map(|time| format!("; the nearest time with a confirmed order is {time}"));
    format!(
        "not every group has confirmed the order of that second; of two unrelated writes {interval}, the result can have \
         the later and lack the earlier{}",
        suggestion.unwrap_or_default()
    )
}

/// Shows the progress of `job` on standard error, and returns its last status if it succeeds.
pub(super) fn wait_for_job(client: &AdminClient, job: JobStatus) -> Result<JobStatus> {
    poll_job(client, &Request::JobStatus, job, ENDPOINT_TIMEOUT)
}

fn poll_job(
    client: &AdminClient,
    status_request: &Request,
    mut job: JobStatus,
    endpoint_timeout: Duration,
) -> Result<JobStatus> {
    // Several polls fit in the timeout, so that a load balancer can choose another node.
    let client = client.with_request_timeout(endpoint_timeout / 4);
    let job_id = job.job_id;
    let mut answered_at = Instant::now();
    let mut printed_at = Instant::now();
    while !job.is_finished {
        std::thread::sleep(POLL_INTERVAL);
        match client.fetch_response(status_request) {
            Ok(status) => job = status,
            Err(_) if answered_at.elapsed() < endpoint_timeout => continue,
            Err(error) => return Err(error.context("the job continues in the cluster, but its state is unknown")),
        }
        answered_at = Instant::now();
        ensure!(job.job_id == job_id, "the job has ended, and another has replaced its result");
        if printed_at.elapsed() >= PROGRESS_INTERVAL && !job.is_finished {
            eprintln!("{}: {} of {} tasks", job.phase, job.finished_task_count, job.task_count);
            printed_at = Instant::now();
        }
    }
    if let Some(error) = &job.error {
        bail!("{error}");
    }
    Ok(job)
}

/// Starts a job, waits for it, and prints its result.
pub(super) fn run_job(
    options: &ClientOptions,
    request: &Request,
    describe_result: impl Fn(&JobStatus) -> String,
) -> Result<()> {
    let client = AdminClient::from_options(options)?;
    let status_request = if matches!(request, Request::Export { .. } | Request::ExportWithChoice { .. }) {
        Request::ExportStatus
    } else {
        Request::JobStatus
    };
    let job: JobStatus = client.fetch_response(request)?;
    if matches!(request, Request::Import { .. }) {
        // An import can take hours, and its warning can call for another export.
        job.diagnostics.warnings.iter().for_each(|warning| eprintln!("WARNING: {warning}"));
    }
    let job = poll_job(&client, &status_request, job, ENDPOINT_TIMEOUT)?;
    let item_line = job.item_count.map(|count| format!("\nItems written: {count}")).unwrap_or_default();
    let text = if options.json {
        serde_json::to_string(&job)?
    } else {
        describe_result(&job) + &format_bounds(&job) + &item_line
    };
    writeln!(stdout(), "{text}")?;
    job.diagnostics.warnings.iter().for_each(|warning| eprintln!("WARNING: {warning}"));
    if job.is_order_unverified {
        eprintln!("WARNING: {}", format_order_warning(&job));
    }
    check_job_result(job)
}

/// Fails if the finished `job` has omitted a table, or cannot vouch for its result.
fn check_job_result(job: JobStatus) -> Result<()> {
    let mut problems = job.diagnostics.uncertainties;
    if !job.omitted_tables.is_empty() {
        problems.push(format!(
            "table_count={} tables, among them tables={:?}, are not restored, because no scan of the backup had read \
             them by that time; choose another --time",
            job.omitted_table_count, job.omitted_tables
        ));
    }
    ensure!(problems.is_empty(), "the result may differ from the state of that second:\n- {}", problems.join("\n- "));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_omitted_table_or_uncertainty_fails_the_command_and_is_named() {
        let mut job = JobStatus::default();
        job.diagnostics.warnings.push("a warning".into());
        check_job_result(job.clone()).unwrap();
        let incomplete_job = JobStatus { omitted_tables: vec!["guilds".into()], omitted_table_count: 1, ..job.clone() };
        job.diagnostics.uncertainties.push("clocks disagreed".into());
        for (job, expected_text) in [(incomplete_job, r#"["guilds"], are not restored"#), (job, "clocks disagreed")] {
            let error = check_job_result(job).unwrap_err();
            assert!(error.to_string().contains(expected_text), "error={error}");
        }
    }

    #[test]
    fn test_endpoint_that_never_answers_ends_the_wait_for_a_job() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let client = AdminClient::new(&format!("http://{}", listener.local_addr().unwrap()), None, None).unwrap();
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            sender.send(poll_job(&client, &Request::JobStatus, JobStatus::default(), Duration::from_secs(1))).is_ok()
        });
        let error = receiver.recv_timeout(Duration::from_secs(30)).expect("the wait ends").unwrap_err();
        assert!(error.to_string().contains("its state is unknown"), "error={error:#}");
    }
}
