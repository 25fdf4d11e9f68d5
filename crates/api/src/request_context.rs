//! What the server knows about one authenticated request, beyond its bytes.

use crate::Permissions;
use std::rc::Rc;
use tokio::time::Instant;

pub(crate) struct RequestContext {
    /// The `x-amzn-RequestId` of the response.
    pub id: u64,
    pub received_at: Instant,
    pub permissions: Rc<Permissions>,
}
