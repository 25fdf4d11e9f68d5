//! Access keys from a file in the AWS shared credentials format. No error message or debug output contains a secret.

use crate::{Permissions, Role};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::{fmt, fs, io};

const ID_SETTING: &str = "aws_access_key_id";
const SECRET_SETTING: &str = "aws_secret_access_key";
const TOKEN_SETTING: &str = "aws_session_token";
const ROLE_SETTING: &str = "role";
const TABLES_SETTING: &str = "tables";
/// The settings of AWS's tools that a node skips. None of them restricts a key.
const CLIENT_SETTINGS: [&str; 10] = [
    TOKEN_SETTING,
    "aws_account_id",
    "aws_security_token",
    "ca_bundle",
    "cli_pager",
    "endpoint_url",
    "max_attempts",
    "output",
    "region",
    "retry_mode",
];

/// Who reads a file.
#[derive(Clone, Copy, PartialEq)]
enum Reader {
    /// It only signs, so it skips what it does not know.
    Client,
    /// It enforces restrictions, so it refuses a setting that would have no effect.
    Node,
}

/// An access key id with its secret.
#[derive(Clone, PartialEq, Eq)]
pub struct AccessKey {
    /// The public identifier.
    pub id: String,
    /// The secret that signatures are derived from.
    pub secret: String,
}

impl fmt::Debug for AccessKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("AccessKey").field("id", &self.id).finish_non_exhaustive()
    }
}

#[derive(Clone, PartialEq)]
struct AccessToken(String);

impl fmt::Debug for AccessToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("AccessToken").finish_non_exhaustive()
    }
}

/// Why a credentials file is unusable.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum CredentialsError {
    #[error("cannot read credentials file {path:?}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("invalid credentials file {path:?}: {reason}")]
    Invalid { path: PathBuf, reason: String },
}

/// The access keys of all profiles of a file, in file order. A usable file has at least one.
#[derive(Clone, Debug, PartialEq)]
pub struct Credentials {
    profiles: Vec<Profile>,
}

#[derive(Clone, Debug, PartialEq)]
struct Profile {
    name: String,
    key: AccessKey,
    permissions: Permissions,
    session_token: Option<AccessToken>,
}

#[derive(Default)]
struct Section<'a> {
    name: &'a str,
    id: Option<&'a str>,
    secret: Option<&'a str>,
    session_token: Option<&'a str>,
    role: Option<&'a str>,
    tables: Option<&'a str>,
    /// The line number and the name of the first of `role` and `tables`.
    first_restriction: Option<(usize, &'static str)>,
}

impl Credentials {
    /// Reads a client's credentials file. Settings other than the key id, the secret, its token, the role and the tables are skipped.
    pub fn load(path: &Path) -> Result<Self, CredentialsError> {
        Self::parse_file(path, &read_text(path)?, Reader::Client)
    }

    fn parse_file(path: &Path, text: &str, reader: Reader) -> Result<Self, CredentialsError> {
        Self::parse(text, reader).map_err(|reason| CredentialsError::Invalid { path: path.into(), reason })
    }

    /// Returns the keys whose id and secret the unusable `text` still has outside its comments.
    fn retain_mentioned_keys(&self, text: &str) -> Self {
        let is_word_character = |character: char| character.is_ascii_alphanumeric();
        let is_mentioned = |value: &str| {
            iterate_lines(text).any(|line| {
                line.match_indices(value).any(|(index, _)| {
                    !line[..index].ends_with(is_word_character)
                        && !line[index + value.len()..].starts_with(is_word_character)
                })
            })
        };
        let is_retained = |profile: &&Profile| is_mentioned(&profile.key.id) && is_mentioned(&profile.key.secret);
        Self { profiles: self.profiles.iter().filter(is_retained).cloned().collect() }
    }

    fn parse(text: &str, reader: Reader) -> Result<Self, String> {
        let mut credentials = Self { profiles: Vec::new() };
        for Section { name, id, secret, session_token, role, tables, first_restriction } in
            parse_sections(text, reader)?
        {
            let key = match (id, secret) {
                (Some(id), Some(secret)) => AccessKey { id: id.into(), secret: secret.into() },
                (None, None) => match first_restriction.filter(|_| reader == Reader::Node) {
                    Some((line_number, setting)) => {
                        return Err(format!(
                            "line {line_number}: {setting} is in a section without a key; put it into the section of \
                             that key's {ID_SETTING}"
                        ));
                    }
                    None => continue,
                },
                (None, _) => return Err(format!("profile {name:?} has no {ID_SETTING}")),
                (_, None) => return Err(format!("profile {name:?} has no {SECRET_SETTING}")),
            };
            let describe_error = |error| format!("profile {name:?}: {error}");
            let permissions = Permissions {
                key_id: key.id.clone(),
                role: role.map_or(Ok(Role::Admin), str::parse).map_err(describe_error)?,
                tables: tables.map(str::parse).transpose().map_err(describe_error)?,
            };
            if credentials.find_key(&key.id).is_some_and(|earlier| earlier != (&key, &permissions)) {
                return Err(format!(
                    "profile {name:?} repeats {ID_SETTING}={:?} with another secret or role, or other tables",
                    key.id
                ));
            }
            credentials.profiles.push(Profile {
                name: name.into(),
                key,
                permissions,
                session_token: session_token.map(|token| AccessToken(token.into())),
            });
        }
        if credentials.profiles.is_empty() {
            return Err(format!("no profile has {ID_SETTING} and {SECRET_SETTING}"));
        }
        Ok(credentials)
    }

    /// Returns the key with the given id, and its permissions.
    pub fn find_key(&self, id: &str) -> Option<(&AccessKey, &Permissions)> {
        self.profiles.iter().find(|profile| profile.key.id == id).map(|profile| (&profile.key, &profile.permissions))
    }

    /// Returns the permissions of each key.
    pub fn iterate_permissions(&self) -> impl Iterator<Item = &Permissions> {
        self.profiles.iter().map(|profile| &profile.permissions)
    }

    /// Returns the token of the key with the given id, if AWS has issued it as a temporary one.
    pub fn find_session_token(&self, id: &str) -> Option<&str> {
        Some(&self.profiles.iter().find(|profile| profile.key.id == id)?.session_token.as_ref()?.0)
    }

    /// Returns the key of a profile. The name is case-insensitive.
    pub fn find_profile(&self, name: &str) -> Option<&AccessKey> {
        self.profiles.iter().find(|profile| profile.name.eq_ignore_ascii_case(name)).map(|profile| &profile.key)
    }

    /// Returns the key of the `default` profile, or else the first key.
    pub fn get_default_key(&self) -> &AccessKey {
        self.find_profile("default").unwrap_or(&self.profiles[0].key)
    }
}

fn read_text(path: &Path) -> Result<String, CredentialsError> {
    let content = fs::read(path).map_err(|cause| CredentialsError::Read { path: path.into(), cause })?;
    Ok(encoding_rs::UTF_8.decode(&content).0.into_owned())
}

fn iterate_raw_lines(text: &str) -> impl Iterator<Item = &str> {
    text.lines().flat_map(|line| line.split('\r'))
}

/// Returns each line without its comment and its surrounding whitespace.
fn iterate_lines(text: &str) -> impl Iterator<Item = &str> {
    iterate_raw_lines(text).map(|line| strip_comment(line).trim())
}

/// Returns the name of a restriction that `raw_line` has after its start, where it is a part of a value or a comment.
fn find_embedded_restriction(raw_line: &str) -> Option<&'static str> {
    let is_ignored = |character: char| character.is_whitespace() || ['"', '\''].contains(&character);
    let text = raw_line.replace(is_ignored, "").replace(':', "=").to_ascii_lowercase();
    let patterns = [("role=read", ROLE_SETTING), ("tables=", TABLES_SETTING)];
    patterns.into_iter().find(|(pattern, _)| text.rfind(pattern) > Some(0)).map(|(_, setting)| setting)
}

fn parse_sections(text: &str, reader: Reader) -> Result<Vec<Section<'_>>, String> {
    let mut sections = Vec::new();
    let mut section = Section { name: "default", ..Section::default() };
    for ((line, raw_line), line_number) in iterate_lines(text).zip(iterate_raw_lines(text)).zip(1..) {
        if reader == Reader::Node
            && !line.is_empty()
            && let Some(setting) = find_embedded_restriction(raw_line)
        {
            return Err(format!(
                "line {line_number}: {setting} follows other text, where it would restrict nothing; give it a line of its own"
            ));
        }
        if let Some(header) = line.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
            let name = header.trim().trim_start_matches("profile ").trim();
            sections.push(std::mem::replace(&mut section, Section { name, ..Section::default() }));
        } else if let Some((setting, value)) = line.split_once(['=', ':']) {
            let value = value.trim().trim_matches(['"', '\'']);
            let (setting, target) = match setting.trim().to_ascii_lowercase().as_str() {
                ID_SETTING => (ID_SETTING, &mut section.id),
                SECRET_SETTING => (SECRET_SETTING, &mut section.secret),
                TOKEN_SETTING if !value.is_empty() => (TOKEN_SETTING, &mut section.session_token),
                ROLE_SETTING => (ROLE_SETTING, &mut section.role),
                TABLES_SETTING => (TABLES_SETTING, &mut section.tables),
                // Skipping a misspelled setting would give the key every table, or make it an administrator's.
                name if name.contains("tab") => {
                    return Err(format!("line {line_number}: tables must be given as `{TABLES_SETTING} = NAME, ...`"));
                }
                _ if value.parse::<Role>().is_ok_and(|role| role != Role::Admin) => {
                    return Err(format!("line {line_number}: a role must be given as `{ROLE_SETTING} = {value}`"));
                }
                // The message omits the name, which can be a part of a secret.
                name if reader == Reader::Node && !CLIENT_SETTINGS.contains(&name) => {
                    return Err(format!(
                        "line {line_number}: unknown setting; a node takes {ID_SETTING}, {SECRET_SETTING}, \
                         {ROLE_SETTING} and {TABLES_SETTING}"
                    ));
                }
                _ => continue,
            };
            if [ROLE_SETTING, TABLES_SETTING].contains(&setting) {
                section.first_restriction.get_or_insert((line_number, setting));
            }
            let is_word = !value.is_empty() && value.bytes().all(|byte| byte.is_ascii_graphic());
            if !is_word && setting != TABLES_SETTING {
                return Err(format!("line {line_number}: {setting} must be printable ASCII without spaces"));
            }
            if target.replace(value).is_some() {
                return Err(format!("line {line_number}: {setting} occurs twice; give each key its own [profile]"));
            }
        } else if !line.is_empty() {
            return Err(format!("line {line_number}: expected `[profile]` or `name = value`"));
        }
    }
    sections.push(section);
    Ok(sections)
}

/// A comment starts with `#` or `;`, at the start of the line or after whitespace.
fn strip_comment(line: &str) -> &str {
    let mut marker_indexes = line.match_indices(['#', ';']).map(|(index, _)| index);
    let start = marker_indexes.find(|&index| index == 0 || line[..index].ends_with(char::is_whitespace));
    &line[..start.unwrap_or(line.len())]
}

/// The credentials that all threads of a server verify against. Reloading the file rotates keys without a restart.
#[derive(Debug)]
pub struct CredentialStore {
    path: PathBuf,
    current: Mutex<Arc<Credentials>>,
    /// The hash of the file's text at the last reload, if it was unusable.
    unusable_text_hash: Mutex<Option<u64>>,
    /// Changes after `current` does, so that threads discard their cached signing keys.
    version: AtomicU64,
}

impl CredentialStore {
    /// Loads the file at `path`.
    pub fn open(path: &Path) -> Result<Self, CredentialsError> {
        let current = Mutex::new(Arc::new(Credentials::parse_file(path, &read_text(path)?, Reader::Node)?));
        Ok(Self { path: path.into(), current, unusable_text_hash: Mutex::default(), version: AtomicU64::new(0) })
    }

    /// Reads the file again and returns whether its keys changed.
    ///
    /// An unusable file adds no key. It revokes the keys that it lacks once two reloads in a row have read the same
    /// text, since a single one can read a file that is being rewritten.
    pub fn reload_file(&self) -> Result<bool, CredentialsError> {
        let text = read_text(&self.path)?;
        let result = Credentials::parse_file(&self.path, &text, Reader::Node);
        let text_hash = result.is_err().then(|| xxhash_rust::xxh3::xxh3_64(text.as_bytes()));
        let mut previous_hash = self.unusable_text_hash.lock().unwrap_or_else(PoisonError::into_inner);
        if std::mem::replace(&mut *previous_hash, text_hash) == text_hash
            && result.is_err()
            && self.replace_credentials(self.get_credentials().retain_mentioned_keys(&text))
        {
            tracing::warn!("revoked the access keys that the unusable credentials file no longer has");
        }
        Ok(self.replace_credentials(result?))
    }

    fn replace_credentials(&self, credentials: Credentials) -> bool {
        let mut current = self.current.lock().unwrap_or_else(PoisonError::into_inner);
        let is_changed = **current != credentials;
        if is_changed {
            *current = Arc::new(credentials);
            self.version.fetch_add(1, Ordering::Release);
        }
        is_changed
    }

    /// Returns the current keys.
    pub fn get_credentials(&self) -> Arc<Credentials> {
        self.current.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub(crate) fn get_version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLEAN_FILE: &str = "[default]\naws_access_key_id = AKID\naws_secret_access_key = a/b+c#=\n";

    fn load_content(content: &[u8]) -> Result<Credentials, CredentialsError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(file.path(), content).unwrap();
        Credentials::load(file.path())
    }

    #[test]
    fn test_file_variants_give_the_same_key() {
        let utf16_file = format!("\u{feff}{CLEAN_FILE}").encode_utf16().flat_map(u16::to_le_bytes).collect();
        let variants: [Vec<u8>; 7] = [
            CLEAN_FILE.into(),
            CLEAN_FILE.replace('\n', "\r").into(),
            utf16_file,
            format!("\u{feff}{}", CLEAN_FILE.replace('\n', " \r\n\r\n")).into(),
            b"# caf\xe9\n[ Default ] ; main\n\tAWS_ACCESS_KEY_ID=AKID # old\nAws_Secret_Access_Key: \"a/b+c#=\"".into(),
            CLEAN_FILE.replace("[default]\n", "").into(),
            format!("[sso]\nregion = x\n[profile b]\n{ID_SETTING}=B\n{SECRET_SETTING}=s\n{CLEAN_FILE}").into(),
        ];
        let expected_key = AccessKey { id: "AKID".into(), secret: "a/b+c#=".into() };
        for variant in variants {
            assert_eq!(load_content(&variant).unwrap().get_default_key(), &expected_key, "variant={variant:?}");
        }
    }

    #[test]
    fn test_variants_of_the_tables_setting_permit_the_same_tables() {
        for line in ["tables = game-*, chat", "Tables:chat,game-*, # both", "tables = \"game-*\", 'chat'\r"] {
            let credentials = load_content(format!("{CLEAN_FILE}{line}\n").as_bytes()).unwrap();
            let (_, permissions) = credentials.find_key("AKID").unwrap();
            let names = ["game-", "game-items", "chat", "game", "my-game-items", "chats", "Chat"];
            let permitted_names = Vec::from_iter(names.into_iter().filter(|name| permissions.can_use_table(name)));
            assert_eq!(permitted_names, names[..3], "line={line:?}");
        }
    }

    #[test]
    fn test_node_refuses_a_file_with_a_setting_that_it_would_ignore() {
        let restriction = "role = read-only\ntables = chat-*\n";
        for (content, expected_reason) in [
            (format!("{CLEAN_FILE}[default]\n{restriction}"), "line 5: role is in a section without a key"),
            (format!("{CLEAN_FILE}[profile default]\ntables = chat"), "line 5: tables is in a section without a key"),
            (format!("{restriction}{CLEAN_FILE}"), "line 1: role is in a section without a key"),
            (format!("[DEFAULT]\n{restriction}{CLEAN_FILE}"), "line 2: role is in a section without a key"),
            (format!("{CLEAN_FILE}roles = readonly"), "line 4: unknown setting"),
            (format!("{CLEAN_FILE}read_only = true"), "line 4: unknown setting"),
            (format!("{CLEAN_FILE}talbes = chat-*"), "line 4: unknown setting"),
            (format!("{CLEAN_FILE}hunter2="), "line 4: unknown setting"),
            (format!("{CLEAN_FILE}tables = game-* ; role = read-only"), "line 4: role follows other text"),
            (format!("{CLEAN_FILE}role = read-write # Tables = hunter2"), "line 4: tables follows other text"),
            (format!("{CLEAN_FILE}region = us-east-1role = read-only"), "line 4: role follows other text"),
            (format!("{CLEAN_FILE}output = json\u{2028}role=read-only"), "line 4: role follows other text"),
            (format!("{CLEAN_FILE}{TOKEN_SETTING} = hunter2role=read-only"), "line 4: role follows other text"),
            (format!("{}tables=chat", CLEAN_FILE.trim_end()), "line 3: tables follows other text"),
            (format!("{CLEAN_FILE}region = us-east-1tables: game-*"), "line 4: tables follows other text"),
            (format!("{CLEAN_FILE}role = read-write ; tables: game-*"), "line 4: tables follows other text"),
            (format!("{CLEAN_FILE}[role = read-only]"), "line 4: role follows other text"),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(file.path(), format!("{CLEAN_FILE}Region = eu-west-1\n[sso]\noutput = json")).unwrap();
            let store = CredentialStore::open(file.path()).unwrap();
            fs::write(file.path(), &content).unwrap();
            for result in [store.reload_file().map(drop), CredentialStore::open(file.path()).map(drop)] {
                let message = result.expect_err(&content).to_string();
                assert!(message.contains(expected_reason) && !message.contains("hunter2"), "message={message}");
            }
            assert!(Credentials::load(file.path()).is_ok(), "a client refuses content={content:?}");
        }
    }

    #[test]
    fn test_node_accepts_comments_that_mention_restrictions() {
        let text = format!("{CLEAN_FILE}# role = read-only\n ; tables = chat\nrole = read-write # for all tables");
        let credentials = Credentials::parse(&text, Reader::Node).unwrap();
        assert_eq!(credentials.find_key("AKID").unwrap().1.role, Role::ReadWrite);
    }

    #[test]
    fn test_pattern_matches_no_hidden_table() {
        let credentials = load_content(format!("{CLEAN_FILE}tables = s*\n").as_bytes()).unwrap();
        let (_, permissions) = credentials.find_key("AKID").unwrap();
        assert!(permissions.can_use_table("scores") && !permissions.can_use_table("system:feed:2"));
    }

    #[test]
    fn test_unusable_file_revokes_the_keys_that_it_lacks() {
        let format_profile = |id: &str| format!("[{id}]\n{ID_SETTING} = {id}\n{SECRET_SETTING} = secret{id}\n");
        let [first, second] = ["KEY1", "KEY"].map(format_profile);
        for (content, expected_ids) in [
            (format!("{first}{second}a stray line"), &["KEY1", "KEY"][..]),
            (format!("{first}{}", second.replace('=', "")), &["KEY1", "KEY"]),
            (format!("{first}{}{}", second.trim_end(), format_profile("NEW")), &["KEY1", "KEY"]),
            (format!("{first}a stray line"), &["KEY1"]),
            (format!("{first}a stray line\n# {}", second.replace('\n', "\n# ")), &["KEY1"]),
            (format!("{first}{}a stray line", second.replace("secretKEY", "rotated")), &["KEY1"]),
            (String::new(), &[]),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(file.path(), format!("{first}{second}")).unwrap();
            let store = CredentialStore::open(file.path()).unwrap();
            let list_ids =
                || Vec::from_iter(store.get_credentials().profiles.iter().map(|profile| profile.key.id.clone()));
            fs::write(file.path(), &content).unwrap();
            assert!(store.reload_file().is_err());
            assert_eq!(list_ids(), ["KEY1", "KEY"]);
            assert!(store.reload_file().is_err());
            assert_eq!(list_ids(), expected_ids, "content={content:?}");
        }
    }

    #[test]
    fn test_invalid_file_names_the_cause_without_the_secret() {
        for (content, expected_reason) in [
            (String::new(), "no profile has"),
            (format!("{CLEAN_FILE}role = readonly"), "role must be admin, read-write or read-only"),
            (format!("{CLEAN_FILE}roles = read-only"), "line 4: a role must be given as"),
            (format!("{CLEAN_FILE}tables ="), "tables must be table names"),
            (format!("{CLEAN_FILE}tables = game chat"), "separated by commas"),
            (format!("{CLEAN_FILE}table = chat"), "line 4: tables must be given as"),
            (format!("{CLEAN_FILE}tables = chat\ntables = game"), "line 5: tables occurs twice"),
            (format!("{CLEAN_FILE}tables = chat\n{CLEAN_FILE}"), "or other tables"),
            (format!("{CLEAN_FILE}role = read-only\n{CLEAN_FILE}"), "another secret or role"),
            ("[a]\naws_secret_access_key = hunter2".into(), "profile \"a\" has no aws_access_key_id"),
            ("[a]\naws_access_key_id = A\nhunter2".into(), "line 3: expected"),
            ("[a]\naws_secret_access_key = hunter2 x".into(), "line 2: aws_secret_access_key must be"),
            (format!("{CLEAN_FILE}aws_secret_access_key = hunter2"), "line 4: aws_secret_access_key occurs twice"),
            (format!("{CLEAN_FILE}[b]\n{ID_SETTING}=AKID\n{SECRET_SETTING}=hunter2"), "with another secret"),
        ] {
            let message = load_content(content.as_bytes()).unwrap_err().to_string();
            assert!(message.contains(expected_reason) && !message.contains("hunter2"), "message={message}");
        }
    }
}
