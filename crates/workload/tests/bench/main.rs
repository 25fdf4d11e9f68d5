//! `coppice bench` against a mock endpoint: it accepts a correct server and reports each injected fault.

mod fills;
mod lost_generators;
mod mock;

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};

use clap::Parser;
use coppicedb_model::Item;
use coppicedb_workload::history::{History, check_history};
use coppicedb_workload::{BenchArguments, Progress, RequestClass, Summary, run_bench_with_progress};
use mock::{Fault, ItemKey, MockServer};

const SMALL_RUN: &str = "--players 10 --threads 2 --concurrency 8 --duration 2 --in-doubt-delay 0.2";

fn try_command(server: &MockServer, command: &str) -> anyhow::Result<Summary> {
    try_command_at(&server.url, command)
}

fn try_command_at(url: &str, command: &str) -> anyhow::Result<Summary> {
    let words = ["bench", "--endpoints", url].into_iter().chain(command.split_whitespace());
    run_bench_with_progress(BenchArguments::try_parse_from(words)?, &mut |_| ())
}

fn run_small_bench(server: &MockServer, command: &str) -> Summary {
    try_command(server, &format!("{command} {SMALL_RUN}")).unwrap()
}

fn merge_summaries(server: &MockServer, summaries: &[Summary]) -> anyhow::Result<Summary> {
    let directory = tempfile::tempdir().unwrap();
    let mut command = "merge".to_owned();
    for (index, summary) in summaries.iter().enumerate() {
        let path = directory.path().join(index.to_string());
        std::fs::write(&path, format!("Running\r\n{}\r\n\r\n", serde_json::to_string(summary).unwrap())).unwrap();
        command += &format!(" {}", path.display());
    }
    try_command(server, &command)
}

#[track_caller]
fn assert_verified(summary: &Summary) {
    assert!(summary.headline.verified && summary.is_clean(), "{summary}");
}

#[track_caller]
fn assert_violation(summary: &Summary, expected_text: &str) {
    assert!(!summary.is_clean() && !summary.headline.verified, "{summary}");
    assert!(summary.list_violations().iter().any(|message| message.contains(expected_text)), "{summary}");
}

fn build_slot_key(player: u32, slot: u32) -> ItemKey {
    ("purlane".to_owned(), format!("player#{player}"), format!("slot#{slot:02}"))
}

#[test]
fn test_every_workload_verifies_on_correct_server() {
    let commands = [
        ("purlane --tables first,second", 7),
        ("purlane --writes-only --write-rate 500,1000 --warmup 1", 4),
        ("purlane --variant new-keys", 7),
        ("viral", 8),
        ("viral --variant ascending --rate 1000", 8),
        ("hot-item", 1),
        ("hot-item --variant mixed", 3),
        ("hot-item --variant non-commuting", 1),
        ("load", 1),
        ("load --batch-size 1 --rate 200", 1),
    ];
    for (command, expected_class_count) in commands {
        let summary = run_small_bench(&MockServer::start_server(Fault::None), command);
        assert_verified(&summary);
        assert_eq!(summary.headline.failed_call_count, 0, "command={command}");
        assert_eq!(summary.steps[0].classes.len(), expected_class_count, "command={command}: {summary}");
        assert!(command.starts_with("hot-item") || summary.steps[0].condition_failed_count == 0, "command={command}");
    }
}

#[test]
fn test_load_fills_requested_size_and_serves_purlane() {
    let server = MockServer::start_server(Fault::None);
    let summary = try_command(&server, "load --size 3MB --tables game --threads 3").unwrap();
    assert_verified(&summary);
    assert_eq!((summary.player_count, summary.steps[0].item_write_count), (21, 21 * 75));
    assert_eq!(summary.verification.unwrap().item_count, 21 * 75);
    assert_verified(&try_command(&server, "purlane --tables game --threads 2 --duration 1").unwrap());
}

#[test]
fn test_load_repeats_failed_writes() {
    let server = MockServer::start_server(Fault::Unreliable);
    let summary = try_command(&server, "load --players 20 --threads 1 --max-attempts 1 --in-doubt-delay 0.2").unwrap();
    assert_verified(&summary);
    assert_eq!(summary.verification.unwrap().item_count, 20 * 75);
}

#[test]
fn test_lost_write_is_reported() {
    let server = MockServer::start_server(Fault::LoseWrite);
    assert_violation(&run_small_bench(&server, "purlane --writes-only"), "lost write");
    assert_violation(&run_small_bench(&server, "purlane --phases verify"), "differ from its checkpoint");
    assert_violation(&run_small_bench(&server, "hot-item --variant mixed"), "lost account update");
    assert_violation(&run_small_bench(&server, "history"), "history: lost write");
}

#[test]
fn test_duplicated_trade_is_reported() {
    let server = MockServer::start_server(Fault::DuplicateItem);
    assert_violation(&run_small_bench(&server, "purlane --writes-only"), "lost write");
    let server = MockServer::start_server(Fault::RepeatTransaction);
    assert_violation(&run_small_bench(&server, "hot-item"), "duplicated account update");
    assert_violation(&run_small_bench(&server, "history"), "history: duplicated write");
}

#[test]
fn test_partial_transfer_is_reported() {
    let server = MockServer::start_server(Fault::TruncateTransaction);
    assert_violation(&run_small_bench(&server, "hot-item"), "currency is not conserved");
}

#[test]
fn test_stale_read_is_reported() {
    let server = MockServer::start_server(Fault::StaleRead);
    for command in ["purlane", "hot-item --variant mixed", "history"] {
        assert_violation(&run_small_bench(&server, command), "stale read");
    }
}

#[test]
fn test_verification_alone_finds_one_changed_item() {
    let server = MockServer::start_server(Fault::None);
    assert_verified(&run_small_bench(&server, "purlane --phases create,fill,verify"));
    let key = build_slot_key(9, 74);
    let item = server.lock_store().items.remove(&key).unwrap();
    assert_violation(&run_small_bench(&server, "purlane --phases verify"), "differ from its checkpoint");
    server.lock_store().items.insert(key.clone(), Item::from_json(&item.to_json().replace("true", "false")).unwrap());
    assert_violation(&run_small_bench(&server, "purlane --phases verify"), "damaged item");
    let other_item = server.lock_store().items[&build_slot_key(1, 74)].to_json();
    server
        .lock_store()
        .items
        .insert(key.clone(), Item::from_json(&other_item.replace("player#1", "player#9")).unwrap());
    assert_violation(&run_small_bench(&server, "purlane --phases verify"), "has two owners");
    server.lock_store().items.insert(key, item);
    assert_verified(&try_command(&server, "purlane --phases verify --threads 3").unwrap());
}

#[test]
fn test_exclusive_players_are_verified() {
    let server = MockServer::start_server(Fault::None);
    assert_verified(&run_small_bench(&server, "purlane --shared-players 3 --phases create,fill,verify"));
    let key = build_slot_key(9, 74);
    let item = server.lock_store().items.remove(&key).unwrap();
    assert_violation(&run_small_bench(&server, "purlane --phases verify"), "differ from its checkpoint");
    let extra_key = (key.0.clone(), key.1.clone(), format!("{}#{:x}", key.2, u64::MAX));
    let extra_item = Item::from_json(&item.to_json().replace(&key.2, &extra_key.2)).unwrap();
    server.lock_store().items.extend([(key, item), (extra_key.clone(), extra_item)]);
    assert_violation(&run_small_bench(&server, "purlane --phases verify"), "extra item");
    server.lock_store().items.remove(&extra_key);
    assert_verified(&run_small_bench(&server, "purlane --variant new-keys"));
    assert_verified(&try_command(&server, "viral --tables purlane --threads 3 --duration 1").unwrap());
}

#[test]
fn test_loss_between_two_runs_is_reported() {
    let directory = tempfile::tempdir().unwrap();
    for flags in [String::new(), format!("--cache-directory {}", directory.path().display())] {
        let server = MockServer::start_server(Fault::None);
        assert_verified(&run_small_bench(&server, &format!("viral --tables purlane {flags}")));
        let viral_key = server.lock_store().items.keys().rfind(|key| key.1.starts_with("viral")).unwrap().clone();
        server.lock_store().items.remove(&viral_key);
        // With the cache, the run reads no viral slot, and leaves the loss to the verification.
        let run = run_small_bench(&server, &format!("purlane --phases run {flags}"));
        assert_eq!(run.is_clean(), !flags.is_empty(), "{run}");
        let verification = run_small_bench(&server, "purlane --phases verify");
        assert_violation(&merge_summaries(&server, &[run, verification]).unwrap(), "differ from its checkpoint");
    }
}

#[test]
fn test_write_ahead_verifies_with_unknown_outcomes() {
    for command in ["viral", "purlane --variant new-keys", "hot-item"] {
        let server = MockServer::start_server(Fault::Unreliable);
        assert_verified(&run_small_bench(&server, &format!("{command} --write-ahead --max-attempts 1")));
    }
}

#[test]
fn test_new_keys_survive_unknown_outcomes_and_later_runs() {
    let server = MockServer::start_server(Fault::Unreliable);
    assert_verified(&run_small_bench(&server, "purlane --variant new-keys --max-attempts 1"));
    server.lock_store().fault = Fault::None;
    assert_verified(&try_command(&server, "purlane --variant new-keys --threads 3 --duration 1").unwrap());
    assert_verified(&run_small_bench(&server, "purlane"));
}

#[test]
fn test_new_keys_report_injected_faults() {
    for (fault, expected_text) in
        [(Fault::LoseWrite, "lost write"), (Fault::StaleRead, "stale read"), (Fault::DuplicateItem, "stale read")]
    {
        let summary = run_small_bench(&MockServer::start_server(fault), "purlane --variant new-keys");
        assert_violation(&summary, expected_text);
    }
}

#[test]
fn test_verification_alone_finds_extra_and_lost_new_key() {
    let server = MockServer::start_server(Fault::None);
    assert_verified(&run_small_bench(&server, "purlane --variant new-keys"));
    let key = server.lock_store().items.keys().find(|key| key.2.matches('#').count() == 2).unwrap().clone();
    let extra_sort_key = format!("{}#{:x}", key.2.rsplit_once('#').unwrap().0, u64::MAX);
    let extra_item = Item::from_json(&server.lock_store().items[&key].to_json().replace(&key.2, &extra_sort_key));
    let extra_key = (key.0.clone(), key.1.clone(), extra_sort_key);
    server.lock_store().items.insert(extra_key.clone(), extra_item.unwrap());
    assert_violation(&run_small_bench(&server, "purlane --phases verify"), "extra item");
    server.lock_store().items.retain(|stored_key, _| ![&key, &extra_key].contains(&stored_key));
    assert_violation(&run_small_bench(&server, "purlane --phases verify"), "differ from its checkpoint");
}

#[test]
fn test_unknown_outcome_is_resolved_after_its_first_read_times_out() {
    let server = MockServer::start_server(Fault::None);
    let dropped_at = OnceLock::<Instant>::new();
    let url = server.add_gateway(move |_, request| match dropped_at.get() {
        Some(time) => request.get("RequestItems").is_none() || time.elapsed() > Duration::from_secs(6),
        None => {
            request.get("Item").is_none()
                || request["Item"]["sk"]["S"] == "generator"
                || dropped_at.set(Instant::now()).is_err()
        }
    });
    let flags =
        "--players 10 --threads 1 --rate 100 --duration 7 --max-attempts 1 --in-doubt-delay 0.2 --setup-timeout 3";
    assert_verified(&try_command_at(&url, &format!("purlane {flags}")).unwrap());
}

#[test]
fn test_unknown_outcomes_are_resolved() {
    let directory = tempfile::tempdir().unwrap();
    let history_path = directory.path().join("history.json");
    let server = MockServer::start_server(Fault::Unreliable);
    // The random faults can miss every transfer of so short a run, so the first one is always dropped.
    let has_dropped = AtomicBool::new(false);
    let url = server.add_gateway(move |_, request| {
        let is_transfer = request.get("ClientRequestToken").is_some() && request.to_string().contains("wallet");
        !is_transfer || has_dropped.swap(true, Ordering::Relaxed)
    });
    let command = format!("viral --max-attempts 1 --history {} {SMALL_RUN}", history_path.display());
    let summary = try_command_at(&url, &command).unwrap();
    assert_verified(&summary);
    let verification = summary.verification.unwrap();
    assert!(verification.max_update_count.unwrap() > verification.min_update_count);
    assert!(summary.headline.failed_call_count > 0 && summary.errors.retry_count == 0);
    let history: History = serde_json::from_slice(&std::fs::read(history_path).unwrap()).unwrap();
    assert_eq!(history.operations.len() as u64, summary.history.as_ref().unwrap().operation_count);
    assert!(summary.history.unwrap().unknown_count > 0);
    assert_eq!(check_history(&history), []);
}

#[test]
fn test_write_without_a_response_is_read_back_after_the_network_delay() {
    let server = MockServer::start_server(Fault::None);
    run_small_bench(&server, "purlane --phases create,fill");
    let was_dropped = AtomicBool::new(false);
    let is_item_write =
        |request: &serde_json::Value| request["Key"].is_object() && request["ConditionExpression"].is_string();
    let url =
        server.add_gateway(move |_, request| !is_item_write(request) || was_dropped.swap(true, Ordering::Relaxed));
    let started_at = Instant::now();
    let command = format!("purlane --phases run,verify --max-attempts 1 --max-network-delay 6 {SMALL_RUN}");
    assert_verified(&try_command_at(&url, &command).unwrap());
    assert!(started_at.elapsed() > Duration::from_secs(6));
}

#[test]
fn test_retries_repeat_invocation_id_and_body() {
    let server = MockServer::start_server(Fault::Unreliable);
    let summary = run_small_bench(&server, "hot-item");
    assert_verified(&summary);
    assert!(summary.errors.error_response_count > summary.headline.failed_call_count, "{summary}");
    assert!(summary.errors.connection_error_count > 0 && summary.errors.retry_count > 0, "{summary}");
    let store = server.lock_store();
    let calls: Vec<_> = store.tries.values().filter(|tries| tries[0].1.get("TransactItems").is_some()).collect();
    assert!(calls.iter().any(|tries| tries.len() > 1));
    for tries in calls {
        for (index, (header, body)) in tries.iter().enumerate() {
            assert_eq!((header, body), (&format!("attempt={}; max=4", index + 1), &tries[0].1));
        }
    }
}

#[test]
fn test_calls_move_away_from_dead_endpoint() {
    // A bound socket that does not listen refuses connections, and keeps other programs off its port.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let command = format!("hot-item --endpoints http://{}", socket.local_addr().unwrap());
    let summary = run_small_bench(&MockServer::start_server(Fault::None), &command);
    assert_verified(&summary);
    assert!(summary.errors.connection_error_count > 0 && summary.headline.failed_call_count == 0, "{summary}");
}

/// Returns the number of tries that timed out, when 64 clients use a working endpoint and a silent one.
fn count_timeouts_beside_silent_endpoint(extra_flags: &str) -> u64 {
    let server = MockServer::start_server(Fault::None);
    run_small_bench(&server, "hot-item --phases create,fill");
    // The kernel accepts connections for this listener, and nothing answers them.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let flags = "--phases run --threads 1 --concurrency 64 --duration 1 --request-timeout 2 --in-doubt-delay 0.1";
    let command = format!("hot-item {flags} {extra_flags} --endpoints http://{}", listener.local_addr().unwrap());
    try_command(&server, &command).unwrap().errors.by_type["ClientTimeout"]
}

#[test]
fn test_silent_endpoint_does_not_collect_all_requests_if_busy_endpoints_are_skipped() {
    let timeout_count = count_timeouts_beside_silent_endpoint("--skip-busy-endpoints");
    assert!(timeout_count < 40, "timeout_count={timeout_count}");
}

#[test]
fn test_busy_endpoint_keeps_its_share_of_the_rotation() {
    let timeout_count = count_timeouts_beside_silent_endpoint("");
    assert!(timeout_count >= 40, "timeout_count={timeout_count}");
}

#[test]
fn test_connection_of_an_abandoned_request_is_reset() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let command = "purlane --phases verify --request-timeout 1 --setup-timeout 0.001";
    assert!(try_command_at(&format!("http://{}", listener.local_addr().unwrap()), command).is_err());
    let error = std::io::copy(&mut listener.accept().unwrap().0, &mut std::io::sink()).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
}

#[test]
fn test_verification_names_a_changed_slot_from_the_cache() {
    let (server, directory) = (MockServer::start_server(Fault::None), tempfile::tempdir().unwrap());
    let command = format!("purlane --cache-directory {} --phases", directory.path().display());
    run_small_bench(&server, &format!("{command} create,fill"));
    server.lock_store().items.remove(&build_slot_key(9, 74));
    assert_violation(&run_small_bench(&server, &format!("{command} verify")), "Player(9), slot_number: Some(74)");
}

#[test]
fn test_overload_drops_requests_and_counts_backlog_as_latency() {
    let summary = run_small_bench(&MockServer::start_server(Fault::Slow), "hot-item --rate 4000 --max-backlog 0.3");
    assert_verified(&summary);
    let step = &summary.steps[0];
    assert!(step.request_count.abs_diff(8000) < 600, "{summary}");
    assert!(step.dropped_count > step.request_count / 2 && !step.within_limits, "{summary}");
    assert!(step.classes[&RequestClass::TransactWrite].get_quantile_ms(0.9) > 200.0, "{summary}");
}

#[test]
fn test_processes_share_one_population_and_their_summaries_merge() {
    let server = MockServer::start_server(Fault::None);
    let run_processes = |command: &str| -> Vec<Summary> {
        let run_process =
            |index| run_small_bench(&server, &format!("{command} --process-count 3 --process-index {index}"));
        std::thread::scope(|scope| {
            let handles: Vec<_> = (0..3).map(|index| scope.spawn(move || run_process(index))).collect();
            handles.into_iter().map(|handle| handle.join().unwrap()).collect()
        })
    };
    run_processes("viral --phases create,fill");
    let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 4;
    let summaries = run_processes(&format!("viral --phases run,verify --rate 1500 --start-at {start_at}"));
    assert!(summaries.iter().all(|summary| summary.is_clean() && !summary.headline.verified));

    let merged = merge_summaries(&server, &summaries).unwrap();
    assert_verified(&merged);
    let count_reads = |summary: &Summary| summary.steps[0].classes[&RequestClass::GetItem].get_count();
    assert_eq!(count_reads(&merged), summaries.iter().map(count_reads).sum::<u64>());
    assert!(merged.timeline.iter().all(|entry| entry.unix_time == start_at + entry.second));
    assert!(merged.timeline.iter().all(|entry| entry.latency_counts.iter().sum::<u64>() == entry.answered_count));
    assert!(!merge_summaries(&server, &summaries[..2]).unwrap().headline.verified);
    let error = merge_summaries(&server, &[summaries[0].clone(), summaries[0].clone()]).unwrap_err();
    assert!(format!("{error:#}").contains("process_index=0 is given twice"), "{error:#}");

    let single_verification = run_small_bench(&server, "viral --phases verify");
    assert_verified(&single_verification);
    assert_eq!(single_verification.verification.unwrap().item_count, merged.verification.unwrap().item_count);
}

#[test]
fn test_progress_reports_each_phase_and_second() {
    let server = MockServer::start_server(Fault::None);
    let words = ["bench", "hot-item", "--endpoints", &server.url].into_iter().chain(SMALL_RUN.split_whitespace());
    let mut phase_count = 0;
    let mut seconds = Vec::new();
    let summary = run_bench_with_progress(BenchArguments::parse_from(words), &mut |progress| match progress {
        Progress::Phase(_) => phase_count += 1,
        Progress::Second(entry) => seconds.push(entry.second),
        Progress::Fill { .. } => {}
    });
    assert_eq!(phase_count, 4);
    assert_verified(&summary.unwrap());
    assert!(seconds.ends_with(&[1]) && seconds.len() <= 2, "seconds={seconds:?}");
}

#[test]
fn test_unfinished_fill_of_one_process_stops_the_later_phases() {
    let server = MockServer::start_server(Fault::None);
    run_small_bench(&server, "purlane --phases create,fill --process-count 2 --process-index 0");
    for phase in ["run", "verify"] {
        let error = format!("{:#}", try_command(&server, &format!("purlane --phases {phase}")).unwrap_err());
        assert!(error.contains("is incomplete") && error.contains("process_indexes=[1]"), "phase={phase}: {error}");
    }
    run_small_bench(&server, "purlane --phases fill --process-count 2 --process-index 1");
    assert_verified(&run_small_bench(&server, "purlane --phases verify"));
}

#[test]
fn test_interrupted_fill_continues_and_its_earlier_items_are_verified() {
    for loses_item in [false, true] {
        let server = MockServer::start_server(Fault::None);
        let is_batch = |request: &serde_json::Value| request["RequestItems"].is_object();
        let failing_url = server.add_gateway(move |store, request| !is_batch(request) || store.items.len() < 1_000);
        let flags = "purlane --players 20 --threads 1 --concurrency 1 --in-doubt-delay 0.2";
        let command = format!("{flags} --phases create,fill --setup-timeout 4");
        assert!(try_command_at(&failing_url, &command).is_err());
        if loses_item {
            let mut store = server.lock_store();
            let key = store.items.keys().find(|key| key.2.starts_with("slot#")).unwrap().clone();
            store.items.remove(&key);
        }
        let summary = try_command(&server, &format!("{flags} --phases fill,verify")).unwrap();
        if loses_item {
            // A fill that started over would have written the item again.
            assert_violation(&summary, "differ from its checkpoint");
        } else {
            assert_verified(&summary);
        }
    }
}

#[test]
fn test_invalid_flags_name_the_cause() {
    let server = MockServer::start_server(Fault::None);
    run_small_bench(&server, "purlane --phases create");
    let cases = [
        ("purlane --process-count 2", "needs --start-at"),
        ("purlane --process-index 1", "--process-index=1"),
        ("purlane --variant mixed", "--variant=mixed"),
        ("purlane --players 11 --threads 1", "players=10"),
        ("purlane --threads 20", "each of the 20 generator threads"),
        ("purlane --tables a\"b", "3 to 240 characters"),
        ("purlane --endpoints localhost", "expected http://HOST:PORT"),
        ("viral --phases run", "run the `create` phase first"),
        ("merge", "needs summary files"),
    ];
    for (command, expected_text) in cases {
        let error = format!("{:#}", try_command(&server, command).unwrap_err());
        assert!(error.contains(expected_text), "command={command}: {error}");
    }
}
