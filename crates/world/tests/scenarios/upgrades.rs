//! The orchard's versions follow one another while its trees are being tended.

use reprise_builder::bundled_module;
use reprise_types::input::Action;
use reprise_types::upgrade::Stage as Progress;
use reprise_types::{Bytes, Data, Identity, Trigger};
use reprise_world::World;

use crate::recorder;
use crate::stage::*;

const TREES: u32 = 100;

fn version(number: u8) -> Bytes {
    bundled_module(&format!("orchard-{number}")).unwrap().into()
}

/// An orchard that has been through these versions.
fn orchard(upgrades: &[u8]) -> Stage {
    let mut stage = Stage::unpublished();
    value(stage.ask(publish(version(1), None)));
    run(&mut stage, "plant", (0_u32, TREES, 3_u8));
    for &number in upgrades {
        stage.upgrade(version(number), None).unwrap();
    }
    stage
}

/// Leaves an upgrade with its frontier somewhere in the middle of the trees.
fn begin_converting(stage: &mut Stage, number: u8) {
    stage.begin(version(number), None);
    stage.apply([stage.step(60)]);
    let progress = &stage.world.upgrade().unwrap().stage;
    assert!(
        matches!(
            progress,
            Progress::Converting {
                done: 5..90,
                total: 100
            }
        ),
        "{progress:?}"
    );
}

#[track_caller]
fn run(stage: &mut Stage, reducer: &str, arguments: impl Data) {
    value(stage.ask(invoke(reducer, arguments)));
}

fn rows<Row: Data>(stage: &Stage, table: &str) -> Vec<Row> {
    stage.rows(stage.world.tables().schema().table_id(table).unwrap())
}

#[test]
fn writes_on_both_sides_of_the_frontier_are_in_the_new_table() {
    let mut stage = orchard(&[]);
    begin_converting(&mut stage, 2);
    for id in [0, TREES - 2] {
        run(&mut stage, "tend", (id, 1_u8));
        run(&mut stage, "fell", id + 1);
    }
    stage.finish().unwrap();

    let trees = rows::<(u32, u8, u8, u8, u32, i16)>(&stage, "tree");
    assert_eq!(trees[..2], [(0, 7, 1, 1, 0, 0), (2, 7, 3, 0, 2, 0)]);
    assert_eq!(trees.last(), Some(&(98, 7, 1, 1, 98, 0)));
    assert_eq!(rows::<(u64,)>(&stage, "basket"), [(98,)]);
    reprise_store::Audit::new(stage.world.tables().clone())
        .finish()
        .unwrap();
}

#[test]
fn a_copy_that_is_restored_after_any_step_stays_like_the_others() {
    let mut stage = orchard(&[2]);
    stage.begin(version(4), None);
    for id in 0.. {
        let mut copy = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());
        for it in [&mut stage, &mut copy] {
            run(it, "tend", (id * 7 % TREES, 2_u8));
            it.apply([it.step(40)]);
        }
        assert_eq!(copy.world.hashes(), stage.world.hashes());
        if stage.world.candidate().is_none() {
            assert!(id > 3, "it took several steps");
            break;
        }
    }
    assert_eq!(
        rows::<(u64, u8, u32, u32, i16)>(&stage, "tree")[0],
        (0, 2, 10, 0, 1)
    );
}

#[test]
fn the_state_does_not_change_until_the_switch() {
    let mut stage = orchard(&[]);
    let before = stage.world.hashes().state;

    begin_converting(&mut stage, 2);
    assert_eq!(stage.world.hashes().state, before);
    stage.finish().unwrap();

    let switched = Progress::Switched(stage.world.position());
    assert_eq!(stage.world.upgrade().unwrap().stage, switched);
    assert_ne!(stage.world.hashes().state, before);
}

#[test]
fn a_renamed_table_and_column_keep_their_data() {
    let mut stage = orchard(&[2, 4]);
    assert_eq!(rows::<(u64,)>(&stage, "barrel"), [(100,)]);

    // What the module says of its past is spent, so the same source converts nothing again.
    stage.upgrade(version(4), Some(20_000)).unwrap();
    assert_eq!(
        rows::<(u64, u8, u32, u32, i16)>(&stage, "tree")[5],
        (5, 3, 0, 5, 1)
    );
}

#[test]
fn an_action_that_the_new_schema_forbids_stands_and_fails_the_upgrade() {
    let mut stage = orchard(&[2]);
    begin_converting(&mut stage, 3);

    run(&mut stage, "swap_tags", (0_u32, 1_u32));
    assert!(stage.world.candidate().is_some());
    run(&mut stage, "retag", (0_u32, 2_u32));

    assert!(
        stage
            .finish()
            .unwrap_err()
            .contains("index `tag` is unique")
    );
    assert_eq!(rows::<(u32, u8, u8, u8, u32, i16)>(&stage, "tree")[0].4, 2);
}

#[test]
fn a_migration_function_that_fails_on_one_row_leaves_everything_as_it_was() {
    let mut stage = orchard(&[2, 3]);
    run(&mut stage, "tend", (90_u32, u8::MAX));
    let before = stage.world.hashes().state;

    let problem = stage.upgrade(version(4), None).unwrap_err();

    assert_eq!(
        problem,
        "`from_third` failed on a row: tree 90 is off the map"
    );
    assert_eq!(stage.world.hashes().state, before);
    run(&mut stage, "tend", (90_u32, 0_u8));
    stage.upgrade(version(4), None).unwrap();
}

#[test]
fn an_upgrade_reducer_that_fails_does_too() {
    let mut stage = Stage::new();
    let before = stage.world.hashes().state;
    let mut schema = recorder::schema();
    let hook = schema.reducer_id("init").unwrap();
    schema.reducers[usize::from(hook.0)].trigger = Trigger::Upgrade;

    let problem = stage.upgrade(recorder::build(&schema, Some(hook)), None);

    assert_eq!(problem.unwrap_err(), "the upgrade reducer failed: unlucky");
    assert_eq!(stage.world.hashes().state, before);
}

#[test]
fn nothing_is_destroyed_but_what_was_named() {
    let mut stage = orchard(&[2]);
    let mut action = publish(version(3), None);
    if let Action::Publish { destroy, .. } = &mut action {
        *destroy = vec!["scrap".into()];
    }
    value(stage.answer(keyed(Identity::OWNER, 1, action)));

    assert!(
        stage
            .finish()
            .unwrap_err()
            .contains("the data in `tree.height`;")
    );
    assert_eq!(rows::<(u8,)>(&stage, "scrap"), [(1,)]);
}

#[test]
fn a_change_of_type_asks_for_a_function() {
    let problem = orchard(&[]).upgrade(version(4), None).unwrap_err();
    assert!(
        problem.contains("`id` changes from u32 to u64; add a `#[migration]`"),
        "{problem}"
    );
}

#[test]
fn publishing_again_joins_replaces_or_cancels() {
    let mut stage = orchard(&[2]);
    begin_converting(&mut stage, 3);
    let (first, stale_step) = (stage.world.upgrade().cloned(), stage.step(10_000));

    stage.begin(version(3), None);
    assert_eq!(stage.world.upgrade(), first.as_ref());

    stage.begin(version(4), None);
    stage.apply([stale_step]);
    assert_eq!(
        stage.world.upgrade().unwrap().stage,
        Progress::Compiling(Vec::new())
    );

    stage.begin(version(2), None);
    assert_eq!(
        stage.finish().unwrap_err(),
        "the live module was published again"
    );
}

#[test]
fn an_upgrade_that_would_pass_the_quota_fails() {
    let mut stage = orchard(&[]);
    let used = stage.world.tables().logical_bytes();
    let mut attempt = |room: u32| {
        value(stage.ask(Action::SetQuota(Some(used + u64::from(room)))));
        stage.upgrade(version(2), None)
    };

    // Each tree grows by a byte, and then the upgrade reducer writes eight.
    assert!(
        attempt(TREES - 1)
            .unwrap_err()
            .starts_with("the world's rows would pass its quota")
    );
    assert!(
        attempt(TREES)
            .unwrap_err()
            .starts_with("the upgrade reducer failed")
    );
    attempt(TREES + 8).unwrap();
}
