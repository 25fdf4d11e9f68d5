//! Jobs in a closed loop beside a modelled foreground, in virtual time.

use super::*;

const RUN_DURATION: Duration = Duration::from_secs(10);
const SLICE: Duration = Duration::from_micros(100);
const LONG_PAUSE: Duration = Duration::from_secs(1);

/// The foreground of a process with one core.
#[derive(Clone, Copy)]
struct Foreground {
    requests_per_second: u32,
    /// Its inputs are delayed while background work uses more of the core.
    idle_share: f64,
    is_storage_behind: bool,
}

const BUSY: Foreground = Foreground { requests_per_second: 1_000, idle_share: 0.6, is_storage_behind: false };
const SATURATED: Foreground = Foreground { idle_share: -1.0, ..BUSY };

/// Returns the share of the core that each job gets in the second half of a run. Each has a step and its longest pause.
fn run_jobs<const N: usize>(foreground: Foreground, jobs: [(Step, Duration); N]) -> [f64; N] {
    let budget = Budget::default();
    let mut ready_times = [Duration::ZERO; N];
    let mut shares = [0.0; N];
    let mut interval_cost = Duration::ZERO;
    for now in (1..).map(|index| SLICE * index).take_while(|&now| now <= RUN_DURATION) {
        for (index, &(step, max_pause)) in jobs.iter().enumerate() {
            if now >= ready_times[index] {
                let cost = step.estimate_cost();
                ready_times[index] = now + budget.charge_step(step, max_pause, now).max(cost);
                interval_cost += cost;
                shares[index] += if now > RUN_DURATION / 2 { cost.div_duration_f64(RUN_DURATION / 2) } else { 0.0 };
            }
        }
        if now.as_nanos().is_multiple_of(Observation::INTERVAL.as_nanos()) {
            let count_requests =
                |time: Duration| (time.as_secs_f64() * f64::from(foreground.requests_per_second)) as u32;
            let mut observation = Observation::default();
            observation.request_count = count_requests(now) - count_requests(now - Observation::INTERVAL);
            observation.is_storage_behind = foreground.is_storage_behind;
            let usage = std::mem::take(&mut interval_cost).div_duration_f64(Observation::INTERVAL);
            observation.record_delay(Duration::from_millis(if usage > foreground.idle_share { 10 } else { 0 }));
            budget.record_observation(observation, now);
        }
    }
    shares
}

/// Returns a job whose steps cost 0.3 ms.
fn create_job(kind: JobKind, id: u64) -> (Step, Duration) {
    let size_bytes = 300_000_000 / Step::from_bytes(kind, 1_000).estimate_cost().as_nanos() as u64;
    (Step::from_bytes(Job { kind, id }, size_bytes), LONG_PAUSE)
}

#[track_caller]
fn assert_shares<const N: usize>(shares: [f64; N], expected_shares: [f64; N]) {
    let is_close = |(share, expected): (&f64, f64)| (0.85 * expected..=1.1 * expected).contains(share);
    assert!(shares.iter().zip(expected_shares).all(is_close), "shares={shares:?}, expected={expected_shares:?}");
}

#[test]
fn test_job_gets_what_the_foreground_leaves_idle() {
    for idle_share in [0.2, 0.4, 0.8] {
        assert_shares(run_jobs(Foreground { idle_share, ..BUSY }, [create_job(JobKind::Scan, 0)]), [idle_share]);
    }
}

#[test]
fn test_nothing_pauses_without_a_foreground() {
    for requests_per_second in [0, 5] {
        let foreground = Foreground { requests_per_second, is_storage_behind: true, ..SATURATED };
        assert_shares(run_jobs(foreground, [create_job(JobKind::Load, 0)]), [1.0]);
    }
}

#[test]
fn test_jobs_divide_the_minimum_share_beside_a_saturated_foreground() {
    assert_shares(run_jobs(SATURATED, [create_job(JobKind::Scan, 0), create_job(JobKind::Expiry, 0)]), [0.05; 2]);
}

#[test]
fn test_many_clients_of_one_table_get_no_more_than_another_table() {
    let shares = run_jobs(BUSY, [1, 1, 1, 1, 2].map(|id| create_job(JobKind::Scan, id)));
    assert_shares([shares[..4].iter().sum(), shares[4]], [0.3; 2]);
}

#[test]
fn test_job_keeps_its_required_rate_at_the_expense_of_the_others() {
    let merge = (create_job(JobKind::Merge, 0).0, Duration::from_micros(600));
    assert_shares(run_jobs(SATURATED, [merge]), [0.5]);
    let [merge_share, scan_share] = run_jobs(BUSY, [merge, create_job(JobKind::Scan, 0)]);
    assert!(merge_share >= 0.49 && scan_share <= 0.11, "merge_share={merge_share}, scan_share={scan_share}");
}

#[test]
fn test_storage_backlog_slows_only_the_jobs_that_write() {
    let foreground = Foreground { is_storage_behind: true, ..BUSY };
    assert_shares(run_jobs(foreground, [create_job(JobKind::Load, 0)]), [0.1]);
    assert_shares(run_jobs(foreground, [create_job(JobKind::Merge, 0)]), [0.6]);
}

#[test]
fn test_kinds_are_listed_in_the_order_of_their_indexes() {
    assert!(JobKind::ALL.into_iter().enumerate().all(|(index, kind)| kind as usize == index));
}
