//! The world that lists the others.

use reprise_directory::{self as directory, Duty, Newcomer, calls};
use reprise_types::input::{Action, Input};
use reprise_types::{Data, ErrorCode, Identity, NodeId, Pledge, Position, Revision, WorldId};
use reprise_world::World;

use crate::recorder;
use crate::stage::*;

fn create(name: &str, nonce: u64) -> Action {
    Action::Invoke(calls::create_world(name, nonce, Identity::OWNER))
}

#[test]
fn a_name_is_given_one_id_however_often_it_is_asked_for() {
    let mut stage = founded();

    let ids = [("vale", 1), ("val", 2), ("vale", 3)]
        .map(|(name, nonce)| u64::from_packed(&value(stage.ask(create(name, nonce)))).unwrap());

    assert_eq!(ids, [1, 2, 1]);
    let restored = World::restore(runtime(), stage.world.freeze()).unwrap();
    let worlds: Vec<_> = directory::worlds(restored.tables()).collect();
    assert_eq!(worlds.len(), 2);
    assert_eq!(worlds[0].id, WorldId(1));
    assert_eq!(worlds[0].nonce, 1);
    assert_eq!(
        directory::find(restored.tables(), "val").as_ref(),
        worlds.get(1)
    );
}

#[test]
fn a_world_is_closed_by_the_call_that_creates_it_and_its_name_is_open_once_it_is_deleted() {
    let mut stage = founded();
    let (ann, bob) = (Identity::guest(1), Identity::guest(2));
    let closed = |name| calls::create_closed_world((name, 7, Identity::OWNER), 0, &[], false);
    let shuts_out = |stage: &Stage, name| {
        [ann, bob].map(|it| directory::is_closed_to(stage.world.tables(), name, it))
    };
    value(stage.ask(create("live", 1)));

    for name in ["live", "staging"] {
        value(stage.ask(Action::Invoke(closed(name))));
    }
    assert_eq!(shuts_out(&stage, "live"), [false, false]);
    assert_eq!(shuts_out(&stage, "staging"), [true, true]);

    let testers = |all| Action::Invoke(directory::set_access(WorldId(2), Some(all)));
    value(stage.ask(testers(vec![bob, bob])));
    value(stage.ask(Action::Invoke(closed("staging"))));
    stage.ask(testers((0..2000).map(Identity::guest).collect()));
    stage.world = World::restore(runtime(), stage.world.freeze()).unwrap();
    assert_eq!(shuts_out(&stage, "staging"), [true, false]);

    value(stage.ask(Action::Invoke(calls::delete_world(WorldId(2), Position(0)))));
    stage.ask(testers(vec![ann]));
    value(stage.ask(create("staging", 8)));
    assert_eq!(shuts_out(&stage, "staging"), [false, false]);
    assert_eq!(directory::testers(stage.world.tables(), WorldId(2)), None);
}

#[test]
fn a_position_that_only_a_claim_can_reach_moves_no_other_name() {
    let mut stage = founded();
    let far = Position(1 << 52);
    for last in [far, Position(7)] {
        let id = u64::from_packed(&value(stage.ask(create("liar", last.0)))).unwrap();
        value(stage.ask(Action::Invoke(calls::delete_world(WorldId(id), last))));
    }

    let last = |name: &str| directory::last_position(stage.world.tables(), name);
    assert_eq!(last("liar"), Some(far));
    let others = (0..20_000).filter_map(|it| last(&format!("w{it}")));
    assert_eq!(others.max(), Some(Position(7)));
}

#[test]
fn a_new_name_is_not_taken_for_that_of_a_deleted_world() {
    let mut stage = Stage::over(founded().world.at_newest_revision());
    for number in 0..200 {
        let created = value(stage.ask(create(&format!("old{number}"), number)));
        let id = WorldId(u64::from_packed(&created).unwrap());
        value(stage.ask(Action::Invoke(calls::delete_world(id, Position(number)))));
    }

    let last = |name: String| directory::last_position(stage.world.tables(), &name);
    assert!((0..200).all(|it| last(format!("old{it}")) == Some(Position(it))));
    assert!((0..20_000).all(|it| last(format!("new{it}")).is_none()));
}

#[test]
fn a_report_of_voters_leaves_a_receipt_only_before_revision_8() {
    let leaves_receipt = |world: World| {
        let mut stage = Stage::over(world);
        value(stage.ask(create("vale", 1)));
        let before = stage.world.receipt_bytes();
        value(stage.ask(Action::Invoke(calls::seat(WorldId(1), &Default::default()))));
        stage.world.receipt_bytes() > before
    };

    assert!(leaves_receipt(founded().world));
    assert!(!leaves_receipt(founded().world.at_newest_revision()));
}

fn newcomer(name: &str, duty: Duty) -> Newcomer {
    Newcomer {
        name: name.into(),
        url: format!("http://{name}:7001"),
        peer: format!("{name}:7101"),
        duty,
    }
}

pub(crate) fn join(name: &str, duty: Duty) -> Action {
    join_after(name, duty, 0)
}

pub(crate) fn join_after(name: &str, duty: Duty, retirements: u64) -> Action {
    Action::Invoke(calls::join(&newcomer(name, duty), retirements))
}

pub(crate) fn founded() -> Stage {
    founded_by(3)
}

pub(crate) fn founded_by(count: usize) -> Stage {
    let mut stage = Stage::over(World::directory(runtime()));
    let founders = ["a", "b", "c"].map(|name| (newcomer(name, Duty::Votes), Default::default()));
    value(stage.ask(Action::Invoke(calls::found(founders[..count].into()))));
    stage
}

fn copies(stage: &Stage) -> Vec<(u64, u64, bool)> {
    let copies = directory::copies(stage.world.tables());
    copies
        .filter(|it| it.is_read_copy)
        .map(|it| (it.world.0, it.node.0, it.is_ready))
        .collect()
}

#[test]
fn a_node_keeps_its_id_until_it_retires_and_no_other_is_given_it() {
    let mut stage = founded();
    let retire = Action::Invoke(calls::retire(NodeId(5)));

    for action in [
        join("d", Duty::Reads),
        join("e", Duty::Reads),
        join("d", Duty::Reads),
        retire,
        join_after("e", Duty::Reads, 1),
    ] {
        value(stage.ask(action));
    }

    let tables = stage.world.tables();
    let ids: Vec<_> = directory::nodes(tables).map(|node| node.id.0).collect();
    assert_eq!(ids, [1, 2, 3, 4, 6]);
    let retired = (1..=7).filter(|&id| directory::is_retired(tables, NodeId(id)));
    assert_eq!(retired.collect::<Vec<_>>(), [5]);
}

#[test]
fn a_join_that_was_held_up_does_not_undo_a_retirement() {
    let mut stage = founded();
    value(stage.ask(join("d", Duty::Votes)));
    value(stage.ask(Action::Invoke(calls::retire(NodeId(4)))));

    result(stage.ask(join("d", Duty::Votes))).unwrap_err();
    assert_eq!(directory::nodes(stage.world.tables()).count(), 3);
    assert_eq!(directory::retirees(stage.world.tables()).count(), 1);

    // A new machine at the address is not called under the old id.
    value(stage.ask(join_after("d", Duty::Votes, 1)));
    assert_eq!(directory::retirees(stage.world.tables()).count(), 0);
}

#[test]
fn a_node_that_holds_every_world_gets_old_and_new_ones_and_loses_them_when_it_retires() {
    let mut stage = founded();
    for action in [
        create("old", 1),
        join("d", Duty::ReadsEveryWorld),
        join("e", Duty::Reads),
        create("new", 1),
    ] {
        value(stage.ask(action));
    }
    assert_eq!(copies(&stage), [(1, 4, false), (2, 4, false)]);

    for invocation in [
        calls::add_copy(WorldId(2), NodeId(5)),
        calls::mark_ready(WorldId(2), NodeId(5)),
        calls::add_copy(WorldId(2), NodeId(5)),
        calls::retire(NodeId(4)),
        calls::mark_ready(WorldId(1), NodeId(4)),
    ] {
        value(stage.ask(Action::Invoke(invocation)));
    }
    assert_eq!(copies(&stage), [(2, 5, true)]);
}

#[test]
fn a_reader_of_every_world_gets_its_copies_back_when_it_is_resumed() {
    let mut stage = Stage::over(founded().world.at_newest_revision());
    let drain = |is_draining| Action::Invoke(calls::drain(NodeId(4), is_draining));
    let mut keys = 100..;
    let mut order = |stage: &mut Stage, action| {
        value(stage.answer(keyed(Identity::OWNER, keys.next().unwrap(), action)));
    };
    for action in [
        join("d", Duty::ReadsEveryWorld),
        create("old", 1),
        drain(true),
        create("new", 1),
    ] {
        order(&mut stage, action);
    }
    assert_eq!(copies(&stage), []);

    order(&mut stage, drain(false));

    assert_eq!(copies(&stage), [(1, 4, false), (2, 4, false)]);
}

#[test]
fn bad_names_players_and_modules_are_turned_away() {
    let mut stage = founded();
    let before = stage.world.hashes().state;

    for name in ["", "a/b", &"x".repeat(65)] {
        result(stage.ask(create(name, 1))).unwrap_err();
    }
    let by_player = stage.answer(keyed(Identity(2), 1, create("vale", 1)));
    let published = stage.ask(publish(recorder::module(), None));

    assert_eq!(never_runs(by_player), ErrorCode::Forbidden);
    assert_eq!(never_runs(published), ErrorCode::BadModule);
    assert_eq!(stage.world.hashes().state, before);
}

#[test]
fn an_era_that_begins_before_the_founding_retires_no_founder() {
    let mut stage = Stage::over(World::directory(runtime()));

    value(stage.ask(Action::Invoke(calls::begin_era(1))));

    assert_eq!(directory::era(stage.world.tables()), 1);
    assert!(!directory::is_retired(stage.world.tables(), NodeId(1)));
}

#[test]
fn deleted_worlds_take_a_row_only_between_worlds_that_exist() {
    let mut stage = founded();
    (1..=20).for_each(|it| _ = value(stage.ask(create(&format!("w{it}"), it))));
    let mut deleted = Vec::new();
    for id in (1..=20)
        .map(|it| WorldId(it * 7 % 20 + 1))
        .filter(|it| it.0 != 9)
    {
        value(stage.ask(Action::Invoke(calls::delete_world(id, Position(0)))));
        deleted.push(id);
        // The first few are as an earlier revision has left them.
        if deleted.len() == 5 {
            assert_eq!(directory::deletion_runs(stage.world.tables()).count(), 0);
            let revision = Revision(5);
            let pledges = [1, 2, 3].map(NodeId).map(|node| Pledge { node, revision });
            stage.apply([Input::Revise(pledges.into())]);
        }
        for id in (0..=22).map(WorldId) {
            let is_deleted = directory::is_deleted(stage.world.tables(), id);
            assert_eq!(is_deleted, deleted.contains(&id), "{id}");
        }
    }

    let runs = directory::deletion_runs(stage.world.tables()).map(|it| (it.first.0, it.last.0));
    assert_eq!(Vec::from_iter(runs), [(1, 8), (10, 20)]);
}

#[test]
fn the_heirs_of_an_earlier_releases_token_keep_its_bits_however_it_ends() {
    let grant = directory::Grant {
        name: "shop".into(),
        worlds: vec!["*".into()],
        may_write: true,
        reducers: Vec::new(),
        ceiling_us: reprise_types::budget::DEFAULT_BUDGET_US,
        quota_bytes: None,
        max_worlds: 1,
    };
    for end in [directory::revoke_token(0xf00d), calls::begin_era(1)] {
        let mut stage = Stage::over(founded().world.at_newest_revision());
        for (key, call) in (100..).zip([directory::issue_token(0xf00d, &grant), end]) {
            value(stage.answer(keyed(Identity::OWNER, key, Action::Invoke(call))));
        }

        let restored = World::restore(runtime(), stage.world.freeze()).unwrap();
        let number = |name| directory::token_number(restored.tables(), name, 1 << 40 | 7);
        assert_eq!(number("shop"), 1 << 40 | 0xf00d);
        assert_eq!(number("mail"), 1 << 40 | directory::name_bits("mail"));
    }
}

/// Deletes a world with each of these final receipts, and says of each whether it is still kept.
fn kept_after_deleting(all: impl IntoIterator<Item = Vec<u8>>) -> Vec<bool> {
    let mut stage = Stage::over(founded().world.at_newest_revision());
    let all = Vec::from_iter((1..).zip(all));
    for &(id, ref receipts) in &all {
        let delete = directory::delete_world_with(WorldId(id), Position(1), Some(receipts));
        for (key, action) in [
            (1 << 32, create("match", id)),
            (2 << 32, Action::Invoke(delete)),
        ] {
            value(stage.answer(keyed(Identity::OWNER, (key + id).into(), action)));
        }
    }
    let is_kept = |id| directory::final_receipts(stage.world.tables(), WorldId(id)).is_some();
    all.iter().map(|it| is_kept(it.0)).collect()
}

#[test]
fn worlds_that_took_no_message_do_not_push_out_the_final_receipts_of_one_that_did() {
    let mut all = vec![founded().world.outside().final_receipts().to_vec(); 1100];
    all[0] = vec![7; 40];

    let kept = kept_after_deleting(all);

    assert_eq!([kept[0], kept[1], kept[1099]], [true, false, true]);
}

#[test]
fn thousands_of_worlds_that_took_a_few_messages_all_keep_their_final_receipts() {
    let kept = kept_after_deleting(vec![vec![7; 40]; 3000]);

    assert_eq!(kept.iter().position(|it| !it), None);
}

#[test]
fn small_final_receipts_are_bounded_and_the_oldest_go_first() {
    let kept = kept_after_deleting(vec![vec![7; 4 << 10]; 1030]);

    assert_eq!(kept.iter().rposition(|it| !it), Some(5));
    assert!(kept.is_sorted());
}

#[test]
fn the_largest_final_receipts_push_out_only_each_other() {
    let mut all = vec![vec![7; reprise_world::limits::MAX_FINAL_RECEIPTS_BYTES]; 34];
    all[0] = vec![7; 40];

    assert_eq!(kept_after_deleting(all)[..3], [true, false, true]);
}
