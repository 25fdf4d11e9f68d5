//! The stream archive of the simulated nodes. While faults are injected, some requests are slow, and some fail before or
//! after their effect.

use std::ops::Range;

use bytes::Bytes;
use coppicedb_feed::{FeedHost, ObjectClient};
use coppicedb_protocol::Location;

use super::host::SimulatedFeedHost;

impl SimulatedFeedHost {
    async fn transmit_message(&self) -> Result<(), String> {
        let outcome = if self.simulation.is_fault_phase() { self.simulation.fork_rng().u8(..30) } else { u8::MAX };
        self.simulation.sleep_randomly(if outcome == 1 { 100.0..5e3 } else { 0.1..3.0 }).await;
        if outcome == 0 { Err("the object store is unreachable".into()) } else { Ok(()) }
    }
}

impl ObjectClient for SimulatedFeedHost {
    fn get_instance_id(&self) -> u64 {
        self.get_node_id().0
    }

    fn get_key_fingerprint(&self) -> u64 {
        0
    }

    async fn put_object(&self, _: &Location, name: &str, content: Bytes) -> Result<(), String> {
        self.transmit_message().await?;
        let previous = self.objects.borrow_mut().insert(name.into(), content.clone());
        assert!(previous.is_none_or(|previous| previous == content), "name={name} has two contents");
        self.transmit_message().await
    }

    async fn get_object(&self, _: &Location, name: &str, range: Option<Range<u64>>) -> Result<Bytes, String> {
        self.transmit_message().await?;
        let content =
            self.objects.borrow().get(name).cloned().ok_or_else(|| format!("the object {name} is missing"))?;
        let Some(range) = range else { return Ok(content) };
        // The check of an upload reads one byte.
        if range.end - range.start > 1 {
            self.simulation.count_branch("archived stream records read");
        }
        Ok(content.slice(range.start as usize..range.end as usize))
    }

    async fn list_objects(&self, _: &Location, directory: &str) -> Result<Vec<String>, String> {
        self.transmit_message().await?;
        Ok(self.objects.borrow().keys().filter(|name| name.starts_with(&format!("{directory}/"))).cloned().collect())
    }

    async fn delete_object(&self, _: &Location, name: &str) -> Result<(), String> {
        self.transmit_message().await?;
        self.objects.borrow_mut().remove(name);
        self.simulation.count_branch("archived stream records deleted");
        self.transmit_message().await
    }
}
