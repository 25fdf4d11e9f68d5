//! Limits the admin requests that a node executes at once, since each can hold megabytes, such as a page of items.
//!
//! Each access key has its own slots, so no key delays another. Its inspections, such as those of open consoles, have
//! other slots than its commands.

use coppicedb_api::Role;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const SLOT_COUNT: usize = 16;
const SLOT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct AdminSlots(Mutex<BTreeMap<(String, Role), Arc<Semaphore>>>);

impl AdminSlots {
    /// Waits for a slot of `key_id` for requests that need `required_role`. The error is a message for the client.
    pub async fn acquire_slot(&self, key_id: &str, required_role: Role) -> Result<OwnedSemaphorePermit, String> {
        let semaphore = {
            let mut semaphores = self.0.lock().unwrap_or_else(PoisonError::into_inner);
            semaphores.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
            let create_semaphore = || Arc::new(Semaphore::new(SLOT_COUNT));
            semaphores.entry((key_id.into(), required_role)).or_insert_with(create_semaphore).clone()
        };
        let slot = tokio::time::timeout(SLOT_TIMEOUT, semaphore.acquire_owned()).await.ok().and_then(Result::ok);
        slot.ok_or_else(|| format!("the node is executing limit={SLOT_COUNT} admin requests of this access key"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn test_excess_of_one_key_is_refused_and_delays_no_other() {
        let slots = AdminSlots::default();
        let mut held_slots = Vec::new();
        for _ in 0..SLOT_COUNT {
            held_slots.push(slots.acquire_slot("chat", Role::Admin).await.unwrap());
        }
        assert!(slots.acquire_slot("chat", Role::Admin).await.is_err());
        assert!(slots.acquire_slot("chat", Role::ReadOnly).await.is_ok());
        assert!(slots.acquire_slot("game", Role::Admin).await.is_ok());
        held_slots.pop();
        assert!(slots.acquire_slot("chat", Role::Admin).await.is_ok());
    }
}
