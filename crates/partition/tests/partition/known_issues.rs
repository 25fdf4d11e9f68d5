//! Open bugs of the README's known issues. Each test is expected to fail, at the one assertion that names its issue.

use crate::harness::*;

#[test]
#[should_panic(expected = "known issue 27")]
fn test_new_leader_loads_many_intents_in_several_turns() {
    const INTENT_COUNT: u32 = 20_000;
    let mut cluster = Cluster::new();
    for sort_key in 0..INTENT_COUNT {
        cluster.prepare_write(create_put(&create_key("player", sort_key), 0));
    }
    cluster.fail_over(ROOT);
    let loaded_count = cluster.call_leader(ROOT, |leader, context| {
        leader.get_load(context.now + std::time::Duration::from_secs(60)).in_doubt_transaction_count
    });
    assert!(loaded_count < INTENT_COUNT, "known issue 27: one turn has loaded intent_count={loaded_count}");
}
