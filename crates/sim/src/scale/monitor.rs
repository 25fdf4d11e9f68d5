//! Prints the cluster's resource usage and service at regular intervals. It only reads the nodes.
//!
//! A pair is the median and the maximum of the machines; that of `groups` is the active and all. `busy_percent` is
//! modelled, and can exceed 100 when a long turn starts in the interval. The `host_` values are measured.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use coppicedb_node::Node;
use coppicedb_protocol::{GroupId, MonotonicTime, NodeState};

use crate::simulation::Simulation;
use crate::world::{Usage, World};

/// The promised limit of the time for which a transaction is in doubt.
pub(super) const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(30);
const AGE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct Monitor {
    simulation: Simulation,
    print_line: Box<dyn Fn(&str)>,
    interval: RefCell<Interval>,
}

/// What has happened since the last report.
#[derive(Default)]
struct Interval {
    started_at: Duration,
    latencies: Vec<Duration>,
    served_count: usize,
    failure_count: usize,
    item_write_count: usize,
    max_intent_age: Duration,
}

/// Returns the median and the maximum.
fn format_spread(values: impl Iterator<Item = f64>) -> String {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    format!("{:.0}/{:.0}", values.get(values.len() / 2).unwrap_or(&0.0), values.last().unwrap_or(&0.0))
}

pub(super) fn iterate_nodes(world: &World) -> impl Iterator<Item = &Node> {
    world.machines.iter().filter_map(|machine| Some(machine.process.as_ref()?.get_node()))
}

fn list_led_write_rates(world: &World) -> Vec<f64> {
    let sum_write_rates = |node: &Node| -> f64 {
        node.iterate_partition_leaders().map(|(_, _, leader)| leader.get_load(MonotonicTime(0)).write_rate).sum()
    };
    iterate_nodes(world).map(sum_write_rates).collect()
}

/// Counts the nodes that lead more writes than 1.5 times the mean plus one leaf's limit, as the load test does.
pub(super) fn count_hot_nodes(world: &World) -> usize {
    let rates = list_led_write_rates(world);
    let mean_rate = rates.iter().sum::<f64>() / rates.len() as f64;
    let max_rate = 1.5 * mean_rate + f64::from(world.profile.settings.split_limits.write_rate);
    rates.iter().filter(|&&rate| rate > max_rate).count()
}

/// Counts a transaction once for each group that holds it in doubt.
pub(super) fn count_in_doubt_transactions(world: &World) -> u32 {
    let processes = world.machines.iter().filter_map(|machine| machine.process.as_ref());
    processes.map(|process| process.count_in_doubt_transactions(world.now)).sum()
}

impl Monitor {
    pub fn new(simulation: Simulation, print_line: Box<dyn Fn(&str)>) -> Self {
        Self { simulation, print_line, interval: RefCell::default() }
    }

    pub fn print_line(&self, line: &str) {
        (self.print_line)(&format!("{:6.1}s {line}", self.simulation.get_time().as_secs_f64()));
    }

    pub fn begin_phase(&self, name: &str) {
        self.print_report();
        self.print_line(&format!("== {name}"));
    }

    pub fn record_failure(&self) {
        self.interval.borrow_mut().failure_count += 1;
    }

    /// `latency` is `None` for a request that the percentiles omit.
    pub fn record_answer(&self, latency: Option<Duration>, item_write_count: usize) {
        let mut interval = self.interval.borrow_mut();
        interval.served_count += 1;
        interval.item_write_count += item_write_count;
        interval.latencies.extend(latency);
    }

    /// Runs until it is canceled.
    pub async fn print_periodically(self: Rc<Self>, report_interval: Duration) {
        loop {
            let due = self.interval.borrow().started_at + report_interval;
            self.simulation.sleep_until(due).await;
            if self.interval.borrow().started_at + report_interval == due {
                self.print_report();
            }
        }
    }

    /// Fails the run as soon as a leader has an intent of an attempt that is too old. Runs until it is canceled.
    pub async fn check_intent_ages(self: Rc<Self>) {
        loop {
            self.simulation.sleep_for(AGE_CHECK_INTERVAL).await;
            let mut world = self.simulation.get_world();
            let age = iterate_nodes(&world).map(Node::measure_oldest_intent_age).max().unwrap_or_default();
            let mut interval = self.interval.borrow_mut();
            interval.max_intent_age = interval.max_intent_age.max(age);
            if age > RESOLUTION_TIMEOUT {
                world.report_failure(format!(
                    "a transaction is in doubt for age={age:.1?}, limit={RESOLUTION_TIMEOUT:?}"
                ));
            }
        }
    }

    fn print_report(&self) {
        let now = self.simulation.get_time();
        let mut interval = self.interval.replace(Interval { started_at: now, ..Interval::default() });
        let seconds = (now - interval.started_at).as_secs_f64();
        if seconds == 0.0 {
            return;
        }
        let mut world = self.simulation.get_world();
        let parts = [format_service(&mut interval, seconds), format_state(&world), format_usage(&mut world, seconds)];
        drop(world);
        self.print_line(&parts.join(" | "));
    }
}

fn format_service(interval: &mut Interval, seconds: f64) -> String {
    let latencies = &mut interval.latencies;
    latencies.sort();
    let get_ms = |percent: usize| latencies.get(latencies.len() * percent / 100).map_or(0, Duration::as_millis);
    let served_rate = interval.served_count as f64 / seconds;
    let failed_rate = interval.failure_count as f64 / seconds;
    format!(
        "served/s={served_rate:.0} failed/s={failed_rate:.0} item_writes/s={:.0} p50_ms={} p99_ms={} oldest_intent_ms={}",
        interval.item_write_count as f64 / seconds,
        get_ms(50),
        get_ms(99),
        interval.max_intent_age.as_millis(),
    )
}

/// Counters are totals of the running processes.
fn format_state(world: &World) -> String {
    let Some(map) = iterate_nodes(world).map(Node::get_map).max_by_key(|map| map.version) else { return String::new() };
    let down_count = map.nodes.values().filter(|node| node.state == NodeState::Down).count();
    let metrics: Vec<_> = iterate_nodes(world).map(Node::get_metrics).collect();
    let sum_metric = |get_value: fn(&coppicedb_node::NodeMetrics) -> u64| metrics.iter().map(get_value).sum::<u64>();
    let count_leaves = |node: &Node| -> u32 {
        node.iterate_partition_leaders().map(|(_, _, leader)| leader.get_load(MonotonicTime(0)).leaf_count).sum()
    };
    let leaf_counts: Vec<u32> = iterate_nodes(world).map(count_leaves).collect();
    format!(
        "version={} nodes={} down={down_count} degraded={} groups={}/{} elections={} transfers={} snapshots={} leaves={} \
         nodes_with_leaves={} led_writes/s={} hot_nodes={} migrations={} routes={} connections={} detours={} \
         link_queue_ms={} in_doubt={}",
        map.version,
        map.nodes.len(),
        sum_metric(|metrics| metrics.degradation.is_some().into()),
        map.groups.values().filter(|group| group.is_active).count(),
        map.groups.len(),
        sum_metric(|metrics| metrics.replica.won_election_count),
        sum_metric(|metrics| metrics.replica.transfer_count),
        sum_metric(|metrics| metrics.replica.installed_snapshot_count),
        leaf_counts.iter().sum::<u32>(),
        leaf_counts.iter().filter(|&&count| count > 0).count(),
        format_spread(list_led_write_rates(world).into_iter()),
        count_hot_nodes(world),
        sum_metric(|metrics| metrics.partition.migration_count),
        format_spread(metrics.iter().map(|metrics| metrics.route_count as f64)),
        format_spread((0..world.machines.len()).map(|index| world.network.count_connections(index) as f64)),
        sum_metric(|metrics| metrics.relayed_peer_count as u64),
        format_spread(world.network.interfaces.iter().map(|link| link.get_delay(world.now).as_secs_f64() * 1e3)),
        count_in_doubt_transactions(world),
    )
}

/// Resets the usage. Pairs are the median and the maximum of the machines.
fn format_usage(world: &mut World, seconds: f64) -> String {
    let usages: Vec<Usage> = world.machines.iter_mut().map(|machine| machine.usage.take_totals()).collect();
    let format_usages = |usages: &[Usage]| {
        let format_rate =
            |get_value: fn(&Usage) -> f64| format_spread(usages.iter().map(|usage| get_value(usage) / seconds));
        format!(
            "frames/s={} dials/s={} sent_kb/s={} busy_percent={} host_ms/s={} host_turn_ms={}",
            format_rate(|usage| usage.frame_count as f64),
            format_rate(|usage| usage.dial_count as f64),
            format_rate(|usage| usage.sent_bytes as f64 / 1e3),
            format_rate(|usage| usage.busy_time.as_secs_f64() * 1e2),
            format_rate(|usage| usage.host_time.as_secs_f64() * 1e3),
            format_spread(usages.iter().map(|usage| usage.max_host_turn_time.as_secs_f64() * 1e3)),
        )
    };
    let controller = world.machines.iter().position(|machine| {
        machine
            .process
            .as_ref()
            .is_some_and(|process| process.get_node().get_replica_host().is_leader(GroupId::CONTROLLER))
    });
    let controller_usages = controller.map_or(&[][..], |index| &usages[index..=index]);
    let connection_count = controller.map_or(0, |index| world.network.count_connections(index));
    format!(
        "{} | controller: connections={connection_count} {}",
        format_usages(&usages),
        format_usages(controller_usages)
    )
}
