//! Writes to a key range that one group owns at first, and that the cluster must spread over its machines.

use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use coppicedb_protocol::{CallIdentity, ClientRequest};
use fastrand::Rng;

use super::Scenario;
use super::monitor::count_hot_nodes;
use super::traffic::Traffic;
use crate::workloads::ItemAddress;

/// The viral hash key reaches its full rate in this time, as in the load test.
const RAMP_DURATION: Duration = Duration::from_secs(10);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

/// Additional writes with new keys, at `--surge-write-rate` for `--surge-seconds`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Surge {
    /// The writes have one hash key, and their rate rises for 10 s.
    ViralKey,
    /// The writes go to an empty table, at their full rate from the start.
    NewTable,
    /// The same, once a warm throughput of that rate has spread the table.
    WarmTable,
}

impl Scenario {
    pub(super) async fn run_surge(&self, surge: Surge, traffic: &Rc<Traffic>) -> Result<()> {
        let Self { simulation, monitor, options } = self;
        let table_id = match surge {
            Surge::ViralKey => traffic.get_default_table_id(),
            Surge::NewTable => simulation.create_table("new-table").await?,
            Surge::WarmTable => {
                monitor.begin_phase("warm throughput");
                let write_rate = u64::from(options.nodes) * u64::from(options.surge_write_rate);
                simulation.create_warm_table("warm-table", write_rate).await?
            }
        };
        monitor.begin_phase(&format!("{surge:?}"));
        let started_at = simulation.get_time();
        let earlier_failure_count = traffic.get_failure_count();
        let full_rate = f64::from(options.nodes) * f64::from(options.surge_write_rate);
        let get_rate = move |traffic: &Traffic| match surge {
            Surge::ViralKey => full_rate * (traffic.get_time() - started_at).div_duration_f64(RAMP_DURATION).min(1.0),
            Surge::NewTable | Surge::WarmTable => full_rate,
        };
        let padding_bytes = options.surge_item_bytes.unwrap_or(0).into();
        let build_request = move |_: &Traffic, rng: &mut Rng| {
            let hash_key = if surge == Surge::ViralKey { u64::MAX } else { rng.u64(..) };
            let write = ItemAddress::new(table_id, hash_key, rng.u64(..)).build_put(0, padding_bytes, None);
            ClientRequest::Write(write, CallIdentity::new(rng.u128(..), 1))
        };
        let _requests = simulation.spawn_task(Rc::clone(traffic).send_open_loop(get_rate, build_request));

        let mut hot_duration = Duration::ZERO;
        while simulation.get_time() - started_at < Duration::from_secs(options.surge_seconds.into()) {
            simulation.sleep_for(SAMPLE_INTERVAL).await;
            if count_hot_nodes(&simulation.get_world()) > 0 {
                hot_duration = simulation.get_time() - started_at;
            }
        }
        let failure_count = traffic.get_failure_count() - earlier_failure_count;
        monitor
            .print_line(&format!("{surge:?} had a hot node until {hot_duration:.1?}, failure_count={failure_count}"));
        simulation.get_world().add_count("milliseconds until a surge was spread", hot_duration.as_millis() as u64);
        simulation.get_world().add_count("failed during a surge", failure_count);
        Ok(())
    }
}
