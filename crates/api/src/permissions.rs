//! What an access key may do.

use std::{fmt, str::FromStr};
use wildmatch::WildMatch;

/// The identity and the rights of an access key.
#[derive(Clone, Debug, PartialEq)]
pub struct Permissions {
    /// The id of the key. It is empty on a server without credentials.
    pub key_id: String,
    /// What the key may do to its tables.
    pub role: Role,
    /// `None` stands for every table, and for the cluster as a whole.
    pub tables: Option<TablePatterns>,
}

impl Permissions {
    /// Those of every client of a server without credentials.
    pub(crate) const UNRESTRICTED: Self = Self { key_id: String::new(), role: Role::Admin, tables: None };

    /// Fails with a message for the client unless the key's role includes `required_role`.
    pub fn require_role(&self, required_role: Role, operation: &str) -> Result<(), String> {
        if self.role >= required_role {
            return Ok(());
        }
        Err(format!("{operation} requires role={required_role}, but the access key has role={}", self.role))
    }

    /// Returns whether the key may use the table `name`, which need not exist.
    pub fn can_use_table(&self, name: &str) -> bool {
        // A hidden table, such as an index, has the data of another. Its name is not a valid one.
        self.tables.as_ref().is_none_or(|tables| {
            coppicedb_protocol::is_valid_table_name(name) && tables.0.iter().any(|pattern| pattern.matches(name))
        })
    }

    /// Fails with a message for the client unless the key may use the table `name`.
    pub fn require_table(&self, name: &str) -> Result<(), String> {
        match &self.tables {
            Some(tables) if !self.can_use_table(name) => {
                Err(format!("the access key may not use table={name:?}; it has tables = {tables}"))
            }
            _ => Ok(()),
        }
    }

    /// Fails with a message for the client if the key is limited to some tables.
    pub fn require_all_tables(&self, operation: &str) -> Result<(), String> {
        self.tables.as_ref().map_or(Ok(()), |tables| {
            Err(format!("{operation} concerns the whole cluster, but the access key has tables = {tables}"))
        })
    }
}

/// One or more table names, in which `*` stands for any characters.
#[derive(Clone, Debug, PartialEq)]
pub struct TablePatterns(Vec<WildMatch>);

impl fmt::Display for TablePatterns {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0.iter().map(WildMatch::pattern).collect::<Vec<_>>().join(", "))
    }
}

impl FromStr for TablePatterns {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let patterns = text.split(',').map(|pattern| pattern.trim().trim_matches(['"', '\'']));
        let patterns: Vec<_> = patterns.filter(|pattern| !pattern.is_empty()).collect();
        let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b"_.-*".contains(&byte);
        if patterns.is_empty() || !patterns.iter().all(|pattern| pattern.bytes().all(is_valid)) {
            return Err("tables must be table names that are separated by commas, and can contain `*`");
        }
        Ok(Self(patterns.into_iter().map(WildMatch::new).collect()))
    }
}

/// Each role includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Reads items, and inspects tables and the cluster.
    ReadOnly,
    /// Also writes items.
    ReadWrite,
    /// Also changes tables and the cluster.
    Admin,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::ReadOnly => "read-only",
            Self::ReadWrite => "read-write",
            Self::Admin => "admin",
        })
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut roles = [Self::ReadOnly, Self::ReadWrite, Self::Admin].into_iter();
        roles
            .find(|role| role.to_string().eq_ignore_ascii_case(text))
            .ok_or("role must be admin, read-write or read-only")
    }
}
