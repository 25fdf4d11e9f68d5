//! Time to live under random faults, splits and migrations. The attribute `revision` holds the expiry of the items.

use std::cell::RefCell;
use std::time::Duration;

use anyhow::{Result, ensure};
use coppicedb_model::TableId;
use coppicedb_protocol::{CatalogRequest, TableChange};
use fastrand::Rng;
use futures::future::{try_join_all, try_join3};

use super::{ItemAddress, format_numbers, get_number, get_sort_number, parse_condition, require_success};
use crate::client::WriteOutcome;
use crate::faults::inject_faults;
use crate::operator::POLL_INTERVAL;
use crate::profile::Profile;
use crate::scenario::PHASE_TIMEOUT;
use crate::simulation::{Simulation, run_simulation};
use crate::world::UNIX_SECONDS;

const SEED_COUNT: u64 = 12;
const TABLE_NAME: &str = "sessions";
const CLIENT_COUNT: usize = 8;
const EXPIRED: i64 = UNIX_SECONDS as i64 - 60;
const LIVE: i64 = UNIX_SECONDS as i64 + 60;

/// Creates expired items, and renews most of them if they still exist. `renewals` gets whether each one must remain.
async fn run_client(simulation: &Simulation, table_id: TableId, renewals: &RefCell<Vec<Option<bool>>>) -> Result<()> {
    let mut rng = simulation.fork_rng();
    while simulation.is_fault_phase() {
        let index = renewals.borrow().len();
        renewals.borrow_mut().push(Some(false));
        let address = ItemAddress::new(table_id, index as u64 % 20, index as u64);
        let outcome = simulation.write_item(address.build_put(EXPIRED, 100, None)).await?;
        simulation.sleep_randomly(1.0..300.0).await;
        if !matches!(outcome, WriteOutcome::Applied { .. }) || rng.u8(..4) == 0 {
            continue;
        }
        let condition = parse_condition("revision = :expired", &[(":expired", EXPIRED)]);
        let renewal =
            address.build_update("SET revision = :live", &format_numbers(&[(":live", LIVE)]), Some(condition));
        let outcome = match rng.bool() {
            true => simulation.write_item(renewal).await?,
            false => simulation.write_transaction(vec![renewal]).await?,
        };
        renewals.borrow_mut()[index] = match outcome {
            WriteOutcome::Applied { .. } => Some(true),
            WriteOutcome::Rejected(_) | WriteOutcome::Refused => Some(false),
            WriteOutcome::TimedOut => None,
        };
    }
    Ok(())
}

/// Waits until no expired item is left, and checks the others.
async fn verify_items(simulation: &Simulation, table_id: TableId, renewals: &[Option<bool>]) -> Result<()> {
    let items = loop {
        let items = require_success("a scan", async || simulation.scan_items(table_id.get_range()).await).await?;
        if items.iter().all(|item| get_number(item, "revision") == Some(LIVE)) {
            break items;
        }
        simulation.sleep_for(5 * POLL_INTERVAL).await;
    };
    ensure!(items.iter().all(|item| item.get_attribute("pad").is_some()), "a renewal has created an item again");
    let indexes: Vec<_> = items.iter().filter_map(get_sort_number).collect();
    for (index, is_renewed) in (0..).zip(renewals) {
        let exists = indexes.contains(&index);
        ensure!(is_renewed.is_none_or(|is_renewed| is_renewed == exists), "index={index} has exists={exists}");
    }
    Ok(())
}

async fn run_expiry(simulation: Simulation) -> Result<()> {
    let create_table = async {
        simulation.bootstrap_cluster().await?;
        let table_id = simulation.create_table(TABLE_NAME).await?;
        let changes = vec![TableChange::SetTimeToLive { attribute_name: "revision".into(), is_enabled: true }];
        let request = CatalogRequest::Update { name: TABLE_NAME.into(), changes, call: simulation.create_call() };
        simulation.execute_catalog_call(request).await.map(|_| table_id)
    };
    let table_id = simulation.run_phase("bootstrap", PHASE_TIMEOUT, create_table).await?;
    let duration = simulation.profile.fault_phase_duration.max(Duration::from_secs(12));
    let fault_phase_end = simulation.get_time() + duration;
    simulation.get_world().fault_phase_end = fault_phase_end;
    let renewals = RefCell::default();
    let clients = try_join_all((0..CLIENT_COUNT).map(|_| run_client(&simulation, table_id, &renewals)));
    let recovery = async {
        inject_faults(simulation.clone(), fault_phase_end, true).await?;
        simulation.wait_until_replicated(None).await;
        Ok(())
    };
    let traffic = try_join3(recovery, clients, simulation.reshape_trees());
    simulation.run_phase("recovery", duration + PHASE_TIMEOUT, traffic).await?;
    simulation.run_phase("resolution", PHASE_TIMEOUT, simulation.wait_until_resolved()).await?;
    simulation.run_phase("expiry", PHASE_TIMEOUT, verify_items(&simulation, table_id, &renewals.take())).await?;
    simulation.run_phase("inspection", 2 * PHASE_TIMEOUT, simulation.check_replicas(false)).await
}

#[test]
fn test_every_expired_item_is_deleted_and_no_renewed_one() {
    for seed in 0..SEED_COUNT {
        let mut rng = Rng::with_seed(seed);
        let report = run_simulation(Profile::generate(&mut rng), rng, run_expiry);
        assert_eq!(report.failure, None, "seed={seed}");
    }
}
