//! Divides CPUs between the nodes of one machine, and between the threads of one node.
//!
//! Every request passes through shards several times, so their time in a run queue multiplies. With no CPU to
//! spare, the scheduler kept them waiting for a fifth of the time. See `journal/decisions/112-cpu-affinity.md`.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::sync::OnceLock;

/// The CPUs of this process before one was reserved.
static PROCESS_CPUS: OnceLock<CpuSet> = OnceLock::new();
/// The CPU of each active shard's thread, if they have their own.
static RESERVED_CPUS: OnceLock<Vec<CpuSet>> = OnceLock::new();

/// Returns the CPUs on which the calling thread may run.
fn list_allowed_cpus() -> Vec<usize> {
    sched_getaffinity(None).map_or(Vec::new(), |set| (0..CpuSet::MAX_CPU).filter(|&cpu| set.is_set(cpu)).collect())
}

fn build_cpu_set(cpus: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu));
    set
}

/// Confines the calling thread, and the threads that it spawns later, to `cpus`. A refusal costs only speed.
pub fn confine_thread(cpus: Option<&CpuSet>) {
    cpus.map(|cpus| sched_setaffinity(None, cpus));
}

/// Returns whether [`reserve_cpus`] has found a request thread for every CPU.
pub fn has_reserved_cpus() -> bool {
    RESERVED_CPUS.get().is_some()
}

/// Confines the calling thread to the CPU of the shard `shard_index`, if it has one.
pub fn join_reserved_cpu(shard_index: usize) {
    confine_thread(RESERVED_CPUS.get().and_then(|cpus| cpus.get(shard_index)));
}

/// Gives the calling thread the CPUs of the main thread. One that a shard spawns would share its reserved CPU.
pub fn leave_reserved_cpu() {
    confine_thread(sched_getaffinity(Some(rustix::process::getpid())).ok().as_ref());
}

/// Lets the calling thread also use the reserved CPUs. Prefetch threads would otherwise starve compaction on the
/// others.
pub fn share_reserved_cpus() {
    confine_thread(PROCESS_CPUS.get());
}

/// The CPUs of a thread that reads ranges. A read computes for up to a millisecond, which would delay every request of
/// a busy shard on the same CPU. See `journal/decisions/1111-keeping-work-off-the-cpu-of-a-shard.md`.
#[derive(Default)]
pub struct ScanAffinity {
    /// The argument of the last call of [`Self::follow_load`].
    is_load_light: Option<bool>,
}

impl ScanAffinity {
    /// Lets the calling thread use the reserved CPUs only if `is_load_light`.
    pub fn follow_load(&mut self, is_load_light: bool) {
        if self.is_load_light.replace(is_load_light) != Some(is_load_light) {
            if is_load_light { share_reserved_cpus() } else { leave_reserved_cpu() }
        }
    }
}

/// Returns the CPUs of the node `index` of `node_count`, or `None` if the nodes should share all.
pub fn choose_node_cpus(index: usize, node_count: usize, thread_count: u32) -> Option<CpuSet> {
    select_share(&list_allowed_cpus(), index, node_count, thread_count).map(build_cpu_set)
}

/// If `thread_count` request threads occupy every CPU, takes one for each of `shard_count` shards from the calling
/// thread.
pub fn reserve_cpus(shard_count: usize, thread_count: usize, peer_address: &str) {
    let mut cpus = list_allowed_cpus();
    if !(2 * shard_count..=thread_count).contains(&cpus.len()) {
        return;
    }
    PROCESS_CPUS.get_or_init(|| build_cpu_set(&cpus));
    let first_index = choose_cpu_index(peer_address, cpus.len() / shard_count) * shard_count;
    let reserved_cpus = cpus.drain(first_index..first_index + shard_count);
    RESERVED_CPUS.get_or_init(|| reserved_cpus.map(|cpu| build_cpu_set(&[cpu])).collect());
    confine_thread(Some(&build_cpu_set(&cpus)));
}

/// Makes nodes that share their CPUs reserve different ones. They are usually numbered in one character of their host
/// or port, so the sums of their addresses' bytes are consecutive.
fn choose_cpu_index(peer_address: &str, cpu_count: usize) -> usize {
    peer_address.bytes().map(usize::from).sum::<usize>() % cpu_count
}

/// Returns an equal share of `cpus`, unless it has fewer than two or more than `thread_count` threads can use.
fn select_share(cpus: &[usize], index: usize, node_count: usize, thread_count: u32) -> Option<&[usize]> {
    let share_size = cpus.len() / node_count;
    let is_occupied = cpus.len().is_multiple_of(node_count) && (2..=thread_count as usize).contains(&share_size);
    is_occupied.then(|| &cpus[index * share_size..][..share_size])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_numbered_nodes_reserve_different_cpus() {
        for pattern in ["127.0.0.1:1305#", "127.0.0.1:13#50", "db#:13050", "172.17.0.#:13050"] {
            let mut indexes = ["2", "3", "4", "5"].map(|number| choose_cpu_index(&pattern.replace('#', number), 4));
            indexes.sort_unstable();
            assert_eq!(indexes, [0, 1, 2, 3], "pattern={pattern}");
        }
    }

    /// It needs a process of its own, as `cargo nextest` provides, and two CPUs.
    #[test]
    fn test_scan_thread_uses_a_reserved_cpu_only_under_a_light_load() {
        let process_cpus = list_allowed_cpus()[..2].to_vec();
        confine_thread(Some(&build_cpu_set(&process_cpus)));
        reserve_cpus(1, 2, "");
        // A node reserves its CPUs on the main thread.
        sched_setaffinity(Some(rustix::process::getpid()), &sched_getaffinity(None).unwrap()).unwrap();
        let mut affinity = ScanAffinity::default();
        for (is_load_light, first_index) in [(true, 0), (false, 1), (false, 1), (true, 0)] {
            affinity.follow_load(is_load_light);
            assert_eq!(list_allowed_cpus(), process_cpus[first_index..], "is_load_light={is_load_light}");
        }
    }

    #[test]
    fn test_cpus_are_divided_only_if_none_is_spare() {
        let cpus = [0, 1, 4, 5, 8, 9];
        assert_eq!(select_share(&cpus, 1, 3, 2), Some(&[4, 5][..]));
        assert_eq!(select_share(&cpus, 0, 1, 8), Some(&cpus[..]));
        for (node_count, thread_count) in [(1, 4), (2, 2), (4, 2), (6, 2), (7, 2)] {
            assert_eq!(select_share(&cpus, 0, node_count, thread_count), None, "node_count={node_count}");
        }
    }
}
