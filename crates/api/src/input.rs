//! The input buffer of a connection.

use std::{ops::Deref, sync::Arc};

/// A small buffer is owned, because the allocation of an `Arc` would cost each request a cache miss.
pub(crate) enum InputBuffer {
    Owned(Vec<u8>),
    /// Another thread holds a reference only while it processes the body.
    Shared(Arc<Vec<u8>>),
}

impl InputBuffer {
    pub fn get_bytes_mut(&mut self) -> &mut Vec<u8> {
        if let Self::Shared(bytes) = self {
            *self = Self::Owned(std::mem::take(Arc::make_mut(bytes)));
        }
        let Self::Owned(bytes) = self else { unreachable!("a shared buffer has just been replaced") };
        bytes
    }

    /// Lets [`Self::share_bytes`] return the buffer without a copy, until it is changed.
    pub fn enable_sharing(&mut self) {
        if let Self::Owned(bytes) = self {
            *self = Self::Shared(Arc::new(std::mem::take(bytes)));
        }
    }

    /// Returns the bytes for another thread.
    pub fn share_bytes(&self) -> Arc<Vec<u8>> {
        match self {
            Self::Owned(bytes) => Arc::new(bytes.clone()),
            Self::Shared(bytes) => Arc::clone(bytes),
        }
    }
}

impl From<Vec<u8>> for InputBuffer {
    fn from(bytes: Vec<u8>) -> Self {
        Self::Shared(Arc::new(bytes))
    }
}

impl Deref for InputBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Owned(bytes) => bytes,
            Self::Shared(bytes) => bytes,
        }
    }
}
