//! List-append registers under every kind of operation, checked for strict serializability.
//!
//! Some transactions also write to a scratch table that is deleted and created again all the time. They must stay
//! atomic on the registers.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use anyhow::{Context, Result, bail, ensure};
use coppicedb_model::{Condition, Item, TableId, WriteKind};
use coppicedb_protocol::{CatalogRequest, CatalogResponse, ItemWrite};
use coppicedb_workload::history::{
    Access, History, Operation, OperationKind, Outcome, Planner, REGISTERS_PER_GROUP, RegisterId, check_history,
};

use super::{ItemAddress, get_sort_number, parse_condition, require_success};
use crate::client::WriteOutcome;
use crate::profile::choose_magnitude;
use crate::simulation::Simulation;

pub(crate) const SCRATCH_TABLE_NAME: &str = "scratch";

pub(super) struct Registers {
    simulation: Simulation,
    table_id: TableId,
    scratch_table_id: Cell<Option<TableId>>,
    /// The previous scratch table, whose name is in use again.
    deleted_table_id: Cell<Option<TableId>>,
    planner: RefCell<Planner>,
    history: RefCell<History>,
}

fn read_list(item: Option<&Item>) -> Vec<u64> {
    let list = item.and_then(|item| item.get_attribute("ids"));
    (0..).map_while(|index| Some(list?.get_element(index)?.as_i64()? as u64)).collect()
}

fn build_length_condition(length: usize) -> Condition {
    let text = if length == 0 { "attribute_not_exists(ids)" } else { "size(ids) = :length" };
    parse_condition(text, &[(":length", length as i64)])
}

impl Registers {
    pub fn new(simulation: Simulation, table_id: TableId) -> Self {
        let mut rng = simulation.fork_rng();
        let planner = RefCell::new(Planner::new(rng.u64(..), rng.u64(2..=8)));
        Self {
            simulation,
            table_id,
            scratch_table_id: Cell::new(None),
            deleted_table_id: Cell::new(None),
            planner,
            history: RefCell::default(),
        }
    }

    fn get_time_ns(&self) -> u64 {
        self.simulation.get_time().as_nanos() as u64
    }

    fn build_address(&self, register: RegisterId) -> ItemAddress {
        ItemAddress::new(self.table_id, register / REGISTERS_PER_GROUP, register)
    }

    pub async fn run_traffic(self: &Rc<Self>) -> Result<()> {
        let interval_ms = choose_magnitude(&mut self.simulation.fork_rng(), 8.0..50.0);
        let load = self.simulation.generate_load(interval_ms, || {
            let registers = Rc::clone(self);
            let operation = self.planner.borrow_mut().plan_operation(self.get_time_ns());
            async move { registers.execute_operation(operation).await.map(drop) }
        });
        futures::future::join(load, self.recreate_scratch_table()).await.1
    }

    async fn recreate_scratch_table(&self) -> Result<()> {
        let build_put = |table_id| ItemAddress::new(table_id, u64::MAX, 0).build_put(0, 0, None);
        let mut acknowledged_try = None;
        while self.simulation.is_fault_phase() {
            let table_id = self.simulation.create_table(SCRATCH_TABLE_NAME).await?;
            if let Some(acknowledged_try) = acknowledged_try {
                self.simulation
                    .spawn_check(self.simulation.clone().send_other_try(acknowledged_try, build_put(table_id)));
            }
            self.deleted_table_id.set(self.scratch_table_id.replace(Some(table_id)));
            self.simulation.sleep_randomly(300.0..10e3).await;
            acknowledged_try = self.simulation.send_one_try(build_put(table_id)).await;
            let name = SCRATCH_TABLE_NAME.to_owned();
            let call = self.simulation.create_call();
            for request in [CatalogRequest::Describe { name: name.clone() }, CatalogRequest::Delete { name, call }] {
                let expected = (table_id, request.get_call().is_some());
                let response = self.simulation.execute_catalog_call(request).await?;
                ensure!(
                    matches!(&response, CatalogResponse::Table(table) if (table.id, table.is_deleting) == expected),
                    "catalog: response={response:?}, expected (id, is_deleting)={expected:?}"
                );
            }
            self.simulation.count_branch("table deleted");
        }
        let request = CatalogRequest::Describe { name: SCRATCH_TABLE_NAME.into() };
        while self.simulation.execute_catalog_call(request.clone()).await? != CatalogResponse::NotFound {
            self.simulation.sleep_randomly(100.0..500.0).await;
        }
        Ok(())
    }

    /// Returns whether the operation was acknowledged.
    async fn execute_operation(&self, mut operation: Operation) -> Result<bool> {
        operation.invoked_at_ns = self.get_time_ns();
        operation.outcome = match operation.kind {
            OperationKind::Write | OperationKind::WriteTransaction => self.execute_write(&mut operation).await?,
            _ => self.execute_read(&mut operation).await?,
        };
        operation.completed_at_ns = self.get_time_ns();
        self.planner.borrow_mut().observe_operation(&operation);
        tracing::trace!(index = self.history.borrow().operations.len(), ?operation);
        let is_acknowledged = operation.outcome == Outcome::Acknowledged;
        self.history.borrow_mut().operations.push(operation);
        Ok(is_acknowledged)
    }

    async fn execute_read(&self, operation: &mut Operation) -> Result<Outcome> {
        let mut registers: Vec<_> = operation.accesses.iter().map(Access::get_register).collect();
        let items = if operation.kind == OperationKind::Query {
            let is_table_scan = self.simulation.is_fault_phase() && self.simulation.fork_rng().bool();
            let range = self.build_address(registers[0]).build_range();
            let items =
                self.simulation.scan_items(if is_table_scan { self.table_id.get_range() } else { range }).await?;
            if is_table_scan {
                let last_register = items.iter().flatten().filter_map(get_sort_number).max();
                registers = (0..=last_register.unwrap_or(0)).collect();
            }
            let find_item = |items: &[Item], id| items.iter().find(|item| get_sort_number(item) == Some(id)).cloned();
            items.map(|items| registers.iter().map(|&register| find_item(&items, register)).collect())
        } else {
            self.simulation.read_items(registers.iter().map(|&register| self.build_address(register).build_key())).await
        };
        let Some(items) = items else { return Ok(Outcome::Refused) };
        let reads = registers.into_iter().zip(items);
        operation.accesses =
            reads.map(|(register, item)| Access::Read { register, write_ids: read_list(item.as_ref()) }).collect();
        self.simulation.count_branch("register read");
        Ok(Outcome::Acknowledged)
    }

    fn build_write(&self, access: &Access) -> ItemWrite {
        let address = self.build_address(access.get_register());
        let condition = access.get_expected_length().map(build_length_condition);
        let Access::Append { write_id, .. } = access else { return address.build_write(WriteKind::Check, condition) };
        let values = format!(r#"":empty":{{"L":[]}},":id":{{"L":[{{"N":"{write_id}"}}]}}"#);
        address.build_update("SET ids = list_append(if_not_exists(ids, :empty), :id)", &values, condition)
    }

    async fn execute_write(&self, operation: &mut Operation) -> Result<Outcome> {
        let mut rng = self.simulation.fork_rng();
        let mut writes: Vec<_> = operation.accesses.iter().map(|access| self.build_write(access)).collect();
        let returns_old_item = operation.kind == OperationKind::Write && rng.bool();
        let outcome = if operation.kind == OperationKind::Write {
            writes[0].returned_items.old = returns_old_item;
            self.simulation.write_item(writes.swap_remove(0)).await?
        } else {
            let deleted_table_id = self.deleted_table_id.get().filter(|_| rng.u8(..20) == 0);
            if let Some(table_id) = deleted_table_id.or(self.scratch_table_id.get().filter(|_| rng.u8(..3) == 0)) {
                writes.push(ItemAddress::new(table_id, rng.u64(..20), 0).build_put(0, rng.usize(..100), None));
            }
            let outcome = self.simulation.write_transaction(writes).await?;
            let is_applied = matches!(outcome, WriteOutcome::Applied { .. });
            ensure!(
                !is_applied || deleted_table_id.is_none(),
                "a write to deleted_table_id={deleted_table_id:?} was applied"
            );
            outcome
        };
        Ok(match outcome {
            WriteOutcome::Applied { old_item, .. } => {
                if returns_old_item {
                    let register = operation.accesses[0].get_register();
                    let write_ids = read_list(old_item.as_ref());
                    operation.accesses.insert(0, Access::Read { register, write_ids });
                }
                Outcome::Acknowledged
            }
            WriteOutcome::Rejected(rejections) => {
                let has_condition =
                    |index: &usize| operation.accesses.get(*index).and_then(Access::get_expected_length).is_some();
                let access_index = rejections.iter().position(Option::is_some).filter(has_condition);
                let context = || format!("operation={operation:?} got rejections={rejections:?}");
                Outcome::ConditionFailed { access_index: access_index.with_context(context)? }
            }
            WriteOutcome::Refused => Outcome::Refused,
            WriteOutcome::TimedOut => Outcome::TimedOut,
        })
    }

    pub async fn verify_history(&self) -> Result<()> {
        let final_reads = self.planner.borrow().plan_final_reads(0);
        for read in final_reads {
            let call = async || Ok(self.execute_operation(read.clone()).await?.then_some(()));
            require_success("the final read of the registers", call).await?;
        }
        if let [anomaly, others @ ..] = &check_history(&self.history.borrow())[..] {
            bail!("register history: {anomaly} (other_anomaly_count={})", others.len());
        }
        Ok(())
    }
}
