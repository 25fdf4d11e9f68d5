//! `coppice init`.
//!
//! Invariant: a token file is durably bound to a cluster id before any request can found that cluster, and is unbound
//! only after the node that offered the id has withdrawn it.

use crate::admin_client::{AdminClient, ClientOptions, StatusError};
use crate::init_token::{InitTokenFile, derive_init_token_path};
use crate::local_cluster::POLL_INTERVAL;
use crate::runtime::INIT_TOKEN_REQUIRED_STATUS;
use anyhow::{Context, Result};
use coppicedb_controller::{AdminRequest, Confirmation, InitOffer, InitStep};
use serde::{Serialize, de::DeserializeOwned};
use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// `coppice init` often runs right after the node was started.
const NODE_START_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct InitOptions {
    /// The single-use token that `coppice keygen` wrote with the nodes' cluster key; init records its use in the file
    /// [default: cluster.init-token beside --credentials-file, or else in this directory]
    #[arg(long, env = "COPPICE_INIT_TOKEN_FILE", value_name = "FILE")]
    init_token_file: Option<PathBuf>,
    /// Found the cluster although the nodes' cluster key has no init token, as one of an earlier release. If another
    /// cluster has that key, both can serve and lose writes
    #[arg(long, env = "COPPICE_ALLOW_KEY_REUSE", value_parser = clap::builder::BoolishValueParser::new())]
    allow_key_reuse: bool,
    #[command(flatten)]
    client: ClientOptions,
}

pub fn run_init(options: &InitOptions) -> Result<()> {
    let client = AdminClient::from_options(&options.client)?;
    let deadline = Instant::now() + NODE_START_TIMEOUT;
    while client.fetch_health().is_err() && Instant::now() < deadline {
        std::thread::sleep(POLL_INTERVAL);
    }
    let confirmation = match bootstrap_without_token(&client, options.allow_key_reuse)? {
        Some(confirmation) => confirmation,
        None => {
            let key_path = options.client.credentials_file.clone().unwrap_or_default().with_file_name("cluster.key");
            bootstrap_with_token(
                &client,
                &options.init_token_file.clone().unwrap_or(derive_init_token_path(&key_path)),
            )?
        }
    };
    let text = if options.client.json { serde_json::to_string(&confirmation)? } else { confirmation.message };
    Ok(writeln!(stdout(), "{text}")?)
}

/// Returns `None`, and changes nothing, if the node's cluster key has an init token.
pub fn bootstrap_without_token(client: &AdminClient, allow_key_reuse: bool) -> Result<Option<Confirmation>> {
    #[derive(Serialize)]
    struct RequestWithPermission {
        #[serde(flatten)]
        request: AdminRequest,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        allow_key_reuse: bool,
    }
    match client.fetch_response(&RequestWithPermission { request: AdminRequest::Init, allow_key_reuse }) {
        Err(error) if matches!(error.downcast_ref(), Some(StatusError { status: INIT_TOKEN_REQUIRED_STATUS, .. })) => {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Founds the cluster of the token at `token_path`, or waits for its replication if it is already founded.
pub fn bootstrap_with_token(client: &AdminClient, token_path: &Path) -> Result<Confirmation> {
    let describe_file_error = || {
        format!(
            "the nodes' cluster key needs the init token that `coppice keygen` wrote with it, but {} is unusable",
            token_path.display()
        )
    };
    let mut token_file = InitTokenFile::open_file(token_path).with_context(describe_file_error)?;
    let offer: InitOffer = match token_file.get_binding() {
        Some(offer) => offer.clone(),
        None => send_step(client, &token_file, InitStep::Offer)?,
    };
    token_file.bind_token(&offer).with_context(describe_file_error)?;
    let InitOffer { cluster_id, peer_address } = offer;
    send_step(client, &token_file, InitStep::Bootstrap { cluster_id }).or_else(|error| {
        if send_step::<Confirmation>(client, &token_file, InitStep::Withdraw { cluster_id }).is_ok() {
            token_file.unbind_token().with_context(describe_file_error)?;
            return Err(error);
        }
        anyhow::bail!(
            "{error:#}\n{} is bound to cluster {cluster_id:x}, whose init began at {peer_address}, and founds no other. \
             If that cluster has data, start its other nodes: emptied ones join them without init. If its init was \
             interrupted, repeat it through that node. A new cluster needs new keys from `coppice keygen`",
            token_path.display()
        )
    })
}

fn send_step<T: DeserializeOwned>(client: &AdminClient, token_file: &InitTokenFile, step: InitStep) -> Result<T> {
    #[derive(Serialize)]
    struct RequestWithToken<'a> {
        #[serde(flatten)]
        request: AdminRequest,
        init_token: &'a str,
    }
    let request = AdminRequest::InitStep { step };
    client.fetch_response(&RequestWithToken { request, init_token: token_file.get_token() })
}
