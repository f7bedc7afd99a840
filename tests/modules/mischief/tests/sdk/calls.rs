//! What a reducer is given, what it gives back, and what makes it run.

use std::collections::BTreeSet;
use std::time::Duration;

use mischief::people::{Shout, Visitor};
use reprise_testing::{Identity, LogLevel, START};
use reprise_types::{TableKind, Timestamp, Trigger, Visibility};

use crate::{ADA, tally, world};

#[test]
fn the_schema_says_what_the_attributes_did_in_the_order_of_their_names() {
    let world = world();
    let schema = world.state().tables().schema();
    let table = |name| schema.table(schema.table_id(name).unwrap());
    let reducer = |name| schema.reducer(schema.reducer_id(name).unwrap());

    assert!(schema.tables.is_sorted_by_key(|it| &it.name));
    assert!(schema.reducers.is_sorted_by_key(|it| &it.name));

    let by_rule = Visibility::Rule("recipient = :caller".into());
    assert_eq!(table("banned").visibility, Visibility::Private);
    assert_eq!(table("note").visibility, Visibility::Public);
    assert_eq!(table("letter").visibility, by_rule);
    assert_eq!(table("whisper").visibility, by_rule);
    assert_eq!(table("whisper").kind, TableKind::Events);

    assert_eq!(reducer("bump").trigger, Trigger::Anyone);
    assert_eq!(reducer("ban").trigger, Trigger::Owner);
    assert_eq!(reducer("check_started_once").trigger, Trigger::Invariant);
    assert_eq!(reducer("bump").budget_us, None);
    assert_eq!(reducer("fill").budget_us, Some(10_000));
    assert_eq!(reducer("post").parameters[0].name, "recipient");
}

#[test]
fn a_reducer_knows_its_caller_time_and_position() {
    let mut world = world();
    world.wait(Duration::from_secs(3));

    let context: (Identity, Timestamp, u64) = world.call(ADA, "context", ());

    let position = world.state().position().0;
    assert_eq!(context, (ADA, START + Duration::from_secs(3), position));
}

#[test]
fn init_connect_and_disconnect_run_by_themselves() {
    let mut world = world();
    assert_eq!(tally(&world, "init"), Some(1));

    world.connect(ADA).unwrap();
    assert_eq!(world.rows::<Visitor>()[0].who, ADA);

    world.disconnect(ADA);
    assert_eq!(world.rows::<Visitor>(), []);
}

#[test]
fn a_failing_connect_turns_the_player_away() {
    let mut world = world();
    world.call::<()>(Identity::OWNER, "ban", ADA);

    let refusal = world.connect(ADA).unwrap_err();

    assert!(refusal.message.contains("you are banned"));
    assert_eq!(world.rows::<Visitor>(), []);
}

#[test]
#[should_panic(expected = "init has run 2 times")]
fn a_broken_invariant_is_noticed() {
    let mut world = world();
    world.check_invariants();

    world.call::<u64>(ADA, "bump", "init".to_owned());
    world.check_invariants();
}

#[test]
fn events_and_log_lines_come_out() {
    let mut world = world();
    let text = "hello".to_owned();

    world.call::<()>(ADA, "mutter", text.clone());
    let levels: Vec<_> = world.logs().iter().map(|line| line.level).collect();
    use LogLevel::*;
    assert_eq!(levels, [Debug, Info, Warn, Error]);
    assert!(world.logs().iter().all(|line| line.message == text));

    world.call::<()>(ADA, "shout", text.clone());
    assert_eq!(world.events::<Shout>(), [Shout { from: ADA, text }]);
}

#[test]
fn random_numbers_follow_from_the_seed_and_never_repeat() {
    let rolls = |seed| -> Vec<u64> {
        let mut world = world();
        world.set_seed(seed);
        let calls = (0..2).flat_map(|_| world.call::<Vec<u64>>(ADA, "roll", 100u32));
        calls.collect()
    };
    assert_eq!(rolls(1), rolls(1));

    let distinct: BTreeSet<_> = rolls(1).into_iter().chain(rolls(2)).collect();
    assert_eq!(distinct.len(), 400);
}

#[test]
fn statics_hash_order_and_addresses_carry_nothing_from_call_to_call() {
    let mut world = world();
    let mut observe = || {
        let calls: u32 = world.call(ADA, "count_calls", ());
        let order: Vec<u32> = world.call(ADA, "hash_order", 50u32);
        let small: u32 = world.call(ADA, "allocate", 100u32);
        let grown: u32 = world.call(ADA, "allocate", 2_000_000u32);
        (calls, order, small, grown)
    };

    let first = observe();
    assert_eq!(first.0, 1);
    for _ in 0..20 {
        assert_eq!(observe(), first);
    }
}

#[test]
fn freed_memory_is_used_again_within_a_call() {
    // That is 500 MB in all, where a call may hold 32.
    world().call::<()>(ADA, "churn", 10_000u32);
}

#[test]
fn a_player_whose_session_the_module_ends_is_no_longer_connected() {
    let mut world = world();
    world.connect(ADA).unwrap();
    assert!(world.is_connected(ADA));

    world.call::<()>(Identity::OWNER, "kick", (ADA, false));

    assert!(!world.is_connected(ADA));
}
