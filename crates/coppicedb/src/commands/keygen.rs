//! `coppice keygen`.

use crate::certificates::{CertificateAuthority, VALIDITY_DAY_COUNT, parse_tls_name};
use crate::init_token::derive_init_token_path;
use crate::runtime::read_cluster_key;
use anyhow::{Context, Result, ensure};
use coppicedb_api::{Role, TablePatterns};
use coppicedb_rpc::ClusterKey;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::{fs, io::Write, time::SystemTime};

const PRIVATE_MODE: u32 = 0o600;
const PUBLIC_MODE: u32 = 0o644;

#[derive(clap::Args)]
pub struct KeygenOptions {
    /// Path of the new credentials file
    #[arg(long, env = "COPPICE_CREDENTIALS_FILE", value_name = "FILE", default_value = "credentials")]
    credentials_file: PathBuf,
    /// Path of the new cluster key file, or of the existing one with --ca-only or --proxy-name
    #[arg(long, env = "COPPICE_CLUSTER_KEY_FILE", value_name = "FILE", default_value = "cluster.key")]
    cluster_key_file: PathBuf,
    /// Path of the new single-use token for `coppice init` [default: --cluster-key-file with the extension .init-token]
    #[arg(long, env = "COPPICE_KEYGEN_INIT_TOKEN_FILE", value_name = "FILE", group = "mode")]
    init_token_file: Option<PathBuf>,
    /// Path of the new CA certificate for clients [default: --cluster-key-file with the extension .ca.pem]
    #[arg(long, env = "COPPICE_KEYGEN_CA_FILE", value_name = "FILE")]
    ca_file: Option<PathBuf>,
    /// Write a cluster key that founds any number of clusters. It saves new keys for each run of a test, but two
    /// clusters with one key can both serve, so use it only for disposable data; see
    /// journal/decisions/711-one-init-for-each-key.md
    #[arg(long, env = "COPPICE_NO_INIT_TOKEN", group = "mode")]
    no_init_token: bool,
    /// Write only the credentials file, as for the rotation of an access key
    #[arg(long, env = "COPPICE_ACCESS_KEY_ONLY", group = "mode")]
    access_key_only: bool,
    /// What the access key may do: admin, read-write or read-only. Required with --access-key-only [default: admin]
    #[arg(long, env = "COPPICE_ROLE", value_name = "ROLE")]
    role: Option<Role>,
    /// The only tables that the access key may use, in which * stands for any characters [default: all]
    #[arg(long, env = "COPPICE_KEYGEN_TABLES", value_name = "NAME,...", requires = "access_key_only")]
    tables: Option<TablePatterns>,
    /// Name of the access key's profile. AWS tools refuse a file in which two profiles have one name
    #[arg(long, env = "COPPICE_PROFILE", value_name = "NAME", default_value = "default")]
    #[arg(value_parser = parse_profile_name)]
    profile: String,
    /// Write only the CA certificate of an existing cluster key
    #[arg(long, env = "COPPICE_CA_ONLY", group = "mode")]
    ca_only: bool,
    /// Write only a certificate for a proxy with these names or IP addresses, from an existing cluster key
    #[arg(long = "proxy-name", env = "COPPICE_PROXY_NAME", value_name = "NAME,...", value_delimiter = ',')]
    #[arg(value_parser = parse_tls_name, group = "mode")]
    proxy_names: Vec<String>,
    /// Path of that certificate, which also holds its private key
    #[arg(long, env = "COPPICE_PROXY_CERT_FILE", value_name = "FILE", default_value = "proxy.pem")]
    #[arg(requires = "proxy_names")]
    proxy_cert_file: PathBuf,
}

fn parse_profile_name(text: &str) -> Result<String, String> {
    let is_valid = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if is_valid { Ok(text.into()) } else { Err("expected letters, digits, '-', '_' and '.'".into()) }
}

struct OutputFile {
    path: PathBuf,
    text: String,
    mode: u32,
    description: String,
}

impl OutputFile {
    fn from_secret(path: &Path, text: String, description: &str) -> Self {
        Self { path: path.into(), text, mode: PRIVATE_MODE, description: description.into() }
    }
}

pub fn write_key_files(options: &KeygenOptions) -> Result<()> {
    let files = build_files(options)?;
    for (index, OutputFile { path, .. }) in files.iter().enumerate() {
        ensure!(!path.exists(), "{} exists, and a key is never overwritten; choose another path", path.display());
        ensure!(files[..index].iter().all(|file| file.path != *path), "two files have path={}", path.display());
    }
    for file in &files {
        write_new_file(&file.path, &file.text, file.mode)?;
    }
    let lines = files.iter().map(|file| format!("Wrote {}: {}\n", file.path.display(), file.description));
    Ok(std::io::stdout().write_all(lines.collect::<String>().as_bytes())?)
}

fn build_files(options: &KeygenOptions) -> Result<Vec<OutputFile>> {
    let key_path = &options.cluster_key_file;
    if options.ca_only {
        return Ok(vec![build_ca_file(options, &read_cluster_key(key_path)?)?]);
    }
    if !options.proxy_names.is_empty() {
        return Ok(vec![build_proxy_file(options, &read_cluster_key(key_path)?)?]);
    }
    let mut files = vec![build_credentials_file(options)?];
    if !options.access_key_only {
        let mut key =
            if options.no_init_token { ClusterKey::generate_reusable_key() } else { ClusterKey::generate_key() };
        let init_token = (!options.no_init_token).then(|| key.generate_init_token() + "\n");
        files.push(OutputFile::from_secret(
            key_path,
            key.format_text(),
            "the secret for nodes only (--cluster-key-file)",
        ));
        files.push(build_ca_file(options, &key)?);
        let token_path = options.init_token_file.clone().unwrap_or(derive_init_token_path(key_path));
        let description = "the token for one `coppice init` (--init-token-file); make no copy of it";
        files.extend(init_token.map(|text| OutputFile::from_secret(&token_path, text, description)));
    }
    Ok(files)
}

fn build_credentials_file(options: &KeygenOptions) -> Result<OutputFile> {
    let role = options.role.or((!options.access_key_only).then_some(Role::Admin)).context(
        "--access-key-only requires --role admin, read-write or read-only; for a rotation, give the role of the old key",
    )?;
    let mut random_bytes = [0; 28];
    getrandom::fill(&mut random_bytes)?;
    let key_id = hex::encode_upper(&random_bytes[..8]);
    let secret = hex::encode(&random_bytes[8..]);
    let profile = &options.profile;
    let tables_line = options.tables.as_ref().map(|tables| format!("tables = {tables}\n")).unwrap_or_default();
    // The permissions come first, because a profile that is cut off before them would have all. The
    // empty line separates it from a file without a final newline to which it is appended.
    let text = format!(
        "\n[{profile}]\nrole = {role}\n{tables_line}aws_access_key_id = COPP{key_id}\naws_secret_access_key = {secret}\n"
    );
    Ok(OutputFile::from_secret(
        &options.credentials_file,
        text,
        "the access key for clients and nodes (--credentials-file)",
    ))
}

fn build_ca_file(options: &KeygenOptions, key: &ClusterKey) -> Result<OutputFile> {
    Ok(OutputFile {
        path: options.ca_file.clone().unwrap_or(options.cluster_key_file.with_extension("ca.pem")),
        text: CertificateAuthority::from_cluster_key(key)?.format_certificate()?,
        mode: PUBLIC_MODE,
        description: "the certificate that clients trust (--ca-file, AWS_CA_BUNDLE)".into(),
    })
}

fn build_proxy_file(options: &KeygenOptions, key: &ClusterKey) -> Result<OutputFile> {
    let authority = CertificateAuthority::from_cluster_key(key)?;
    let (certificate, private_key) = authority.issue_certificate(&options.proxy_names, SystemTime::now())?;
    let description = format!("the certificate and private key of a proxy, which expires in {VALIDITY_DAY_COUNT} days");
    Ok(OutputFile::from_secret(
        &options.proxy_cert_file,
        certificate.pem() + &private_key.serialize_pem(),
        &description,
    ))
}

/// Writes a new cluster key without an init token to `path`, which must not exist.
pub fn write_cluster_key(path: &Path) -> Result<()> {
    write_new_file(path, &ClusterKey::generate_key().format_text(), PRIVATE_MODE)
}

fn write_new_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    let write = || {
        path.parent().map(fs::create_dir_all).transpose()?;
        let mut file = fs::File::options().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
