//! What an access key may do.

use std::{fmt, str::FromStr};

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

impl Role {
    /// Fails with a message for the client unless this role includes `required_role`.
    pub fn require_role(self, required_role: Self, operation: &str) -> Result<(), String> {
        if self >= required_role {
            return Ok(());
        }
        Err(format!("{operation} requires role={required_role}, but the access key has role={self}"))
    }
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
