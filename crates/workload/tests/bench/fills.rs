//! Fills beside a group that does not keep up: their continuation, and their end at `--fill-deadline`.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::SystemTime;

use coppicedb_model::Item;

use super::mock::{Fault, MockServer, find_slot_player, is_slow_player};
use super::{assert_verified, assert_violation, build_slot_key, try_command, try_command_at};

/// Players 2, 5, 8 and 11 are slow. Each batch belongs to one player.
const FLAGS: &str = "purlane --players 12 --shared-players 0 --threads 1 --in-doubt-delay 0.2 --max-attempts 1";

fn format_deadline(remaining_seconds: u64) -> String {
    format!("--fill-deadline {}", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + remaining_seconds)
}

/// Returns the player of each stored slot.
fn list_slot_players(server: &MockServer) -> Vec<u32> {
    server.lock_store().items.keys().filter_map(find_slot_player).collect()
}

#[test]
fn test_continued_fill_writes_only_the_postponed_batches() {
    let server = MockServer::start_server(Fault::RefuseSomePlayers);
    let error = try_command(&server, &format!("{FLAGS} --phases create,fill --setup-timeout 4")).unwrap_err();
    assert!(error.to_string().contains("no write of the fill was acknowledged"), "{error}");
    server.lock_store().fault = Fault::None;
    server.lock_store().batch_item_count = 0;
    let summary = try_command(&server, &format!("{FLAGS} --phases fill,verify")).unwrap();
    assert_verified(&summary);
    assert_eq!((summary.filled_item_count, summary.verification.unwrap().item_count), (12 * 75, 12 * 75));
    assert_eq!(server.lock_store().batch_item_count, 4 * 75);
}

#[test]
fn test_fill_repeats_only_unprocessed_items() {
    let server = MockServer::start_server(Fault::ProcessOneItem);
    let summary = try_command(&server, &format!("{FLAGS} --phases create,fill,verify --setup-timeout 20")).unwrap();
    assert_verified(&summary);
    let verification = summary.verification.unwrap();
    assert_eq!(server.lock_store().batch_item_count as u64, 12 * 75 + verification.account_count);
}

#[test]
fn test_fill_that_ends_at_its_deadline_is_verified_exactly() {
    for fault in [Fault::RefuseSomePlayers, Fault::TimeOutSomePlayers] {
        let server = MockServer::start_server(fault);
        let summary =
            try_command(&server, &format!("{FLAGS} --phases create,fill,verify {}", format_deadline(8))).unwrap();
        assert_verified(&summary);
        let item_count = list_slot_players(&server).len() as u64;
        assert_eq!(item_count, if fault == Fault::RefuseSomePlayers { 8 * 75 } else { 10 * 75 });
        assert_eq!((summary.filled_item_count, summary.verification.unwrap().item_count), (item_count, item_count));

        let verify_tables = || try_command(&server, &format!("{FLAGS} --phases verify")).unwrap();
        let item = server.lock_store().items.remove(&build_slot_key(0, 7)).unwrap();
        assert_violation(&verify_tables(), "differ from its checkpoint");
        let extra_text = item.to_json().replace("player#0", "player#5");
        server.lock_store().items.insert(build_slot_key(5, 7), Item::from_json(&extra_text).unwrap());
        assert_violation(&verify_tables(), "differ from its checkpoint");
    }
}

#[test]
fn test_deadline_adopts_no_loss_of_an_acknowledged_item() {
    let server = MockServer::start_server(Fault::RefuseSomePlayers);
    assert!(try_command(&server, &format!("{FLAGS} --phases create,fill --setup-timeout 4")).is_err());
    server.lock_store().items.remove(&build_slot_key(0, 7)).unwrap();
    let command = format!("{FLAGS} --phases fill,verify --request-timeout 2 {}", format_deadline(0));
    assert_violation(&try_command(&server, &command).unwrap(), "differ from its checkpoint");
}

#[test]
fn test_deadline_finds_the_items_that_an_interrupted_fill_has_not_recorded() {
    let server = MockServer::start_server(Fault::TimeOutSomePlayers);
    assert!(try_command(&server, &format!("{FLAGS} --phases create,fill --setup-timeout 4")).is_err());
    let command = format!("{FLAGS} --phases fill,verify --request-timeout 2 {}", format_deadline(0));
    let summary = try_command(&server, &command).unwrap();
    assert_verified(&summary);
    assert_eq!(summary.filled_item_count, 10 * 75);
}

#[test]
fn test_fill_with_a_deadline_writes_popular_players_first() {
    let server = MockServer::start_server(Fault::None);
    let unordered_count = std::sync::Arc::new(AtomicUsize::new(0));
    let counter = unordered_count.clone();
    let url = server.add_gateway(move |store, _| {
        let players: Vec<u32> = store.items.keys().filter_map(find_slot_player).collect();
        let has_gap = players.iter().any(|&player| player as usize > players.len() / 75 + 1);
        counter.fetch_add(has_gap.into(), Ordering::Relaxed);
        true
    });
    let command = format!("{FLAGS} --phases create,fill --concurrency 1 {}", format_deadline(3600));
    assert_eq!(try_command_at(&url, &command).unwrap().filled_item_count, 12 * 75);
    assert_eq!(unordered_count.load(Ordering::Relaxed), 0);
}

#[test]
fn test_runs_do_not_refill_the_slots_that_the_deadline_has_left() {
    let server = MockServer::start_server(Fault::RefuseSomePlayers);
    try_command(&server, &format!("{FLAGS} --phases create,fill {}", format_deadline(8))).unwrap();
    for variant in ["", "--variant new-keys"] {
        let summary =
            try_command(&server, &format!("{FLAGS} --phases run,verify --duration 1 --concurrency 4 {variant}"))
                .unwrap();
        assert_verified(&summary);
        assert!(summary.steps[0].item_write_count > 0);
        assert!(!list_slot_players(&server).into_iter().any(is_slow_player), "variant={variant}");
    }
}
