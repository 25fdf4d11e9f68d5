//! Runs one task of the coordinator for each feed that needs it.

use crate::host::{FeedHost, IDLE_INTERVAL};
use coppicedb_protocol::FeedRecord;
use futures_util::future::{pending, select};
use futures_util::stream::{FuturesUnordered, StreamExt};
use std::cell::{Cell, RefCell};
use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Runs `run_task` for each feed for as long as `is_coordinator` and `is_due` hold, and never returns.
pub(crate) async fn run_feed_tasks(
    host: &impl FeedHost,
    is_coordinator: &Cell<bool>,
    is_due: impl Fn(&FeedRecord) -> bool,
    run_task: impl AsyncFn(Arc<FeedRecord>),
) {
    let (running_ids, is_due, run_task) = (&RefCell::new(BTreeSet::new()), &is_due, &run_task);
    let mut tasks = FuturesUnordered::new();
    loop {
        for feed in host.get_map().feeds.iterate_feeds().filter(|feed| is_coordinator.get() && is_due(feed)) {
            if running_ids.borrow_mut().insert(feed.id) {
                let (feed_id, feed) = (feed.id, feed.clone());
                let wait_until_obsolete = async move {
                    while is_coordinator.get()
                        && host.get_map().feeds.get_feed(feed_id).is_some_and(|feed| is_due(feed))
                    {
                        host.sleep_for(IDLE_INTERVAL).await;
                    }
                };
                tasks.push(async move {
                    select(pin!(run_task(feed)), pin!(wait_until_obsolete)).await;
                    running_ids.borrow_mut().remove(&feed_id);
                });
            }
        }
        let progress = async {
            while tasks.next().await.is_some() {}
            pending::<()>().await;
        };
        let pause = host.sleep_for(if is_coordinator.get() { POLL_INTERVAL } else { IDLE_INTERVAL });
        select(pin!(progress), pin!(pause)).await;
    }
}
