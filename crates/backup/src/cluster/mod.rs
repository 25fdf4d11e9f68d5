//! What backups and jobs use of the cluster: requests, replicated state and remote tasks.

pub(crate) mod fanout;
pub(crate) mod requests;
pub(crate) mod state;
pub(crate) mod task;
