//! Divides the CPUs of one machine between the nodes of `coppice cluster`. See `journal/112-cpu-affinity.md`.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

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

/// Returns the CPUs of the node `index` of `node_count`, or `None` if the nodes should share all.
pub fn choose_node_cpus(index: usize, node_count: usize, thread_count: u32) -> Option<CpuSet> {
    select_share(&list_allowed_cpus(), index, node_count, thread_count).map(build_cpu_set)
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
    fn test_cpus_are_divided_only_if_none_is_spare() {
        let cpus = [0, 1, 4, 5, 8, 9];
        assert_eq!(select_share(&cpus, 1, 3, 2), Some(&[4, 5][..]));
        assert_eq!(select_share(&cpus, 0, 1, 8), Some(&cpus[..]));
        for (node_count, thread_count) in [(1, 4), (2, 2), (4, 2), (6, 2), (7, 2)] {
            assert_eq!(select_share(&cpus, 0, node_count, thread_count), None, "node_count={node_count}");
        }
    }
}
