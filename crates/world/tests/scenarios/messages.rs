//! Messages between worlds when their inputs come late or twice, and across snapshots and restores.

use std::sync::LazyLock;
use std::time::Duration;

use reprise_types::input::{Action, Beginning, Input, Restoration};
use reprise_types::outside::{Address, Order, OutsideInput, Parcel, Payload};
use reprise_types::{Answer, Bytes, ErrorCode, Identity, Revision, WorldId};
use reprise_world::World;
use reprise_world::limits::{FREE_OUTSIDE_BYTES, ROUTE_LIFETIME};

use crate::revisions::revise;
use crate::stage::*;

static CARAVAN: LazyLock<Bytes> =
    LazyLock::new(|| reprise_builder::bundled_module("caravan").unwrap().into());

pub(crate) fn empty(name: &str, nonce: u64) -> Stage {
    let mut stage = Stage::over(World::new(runtime()).at_newest_revision());
    let address = Address {
        name: name.into(),
        id: WorldId(nonce),
        nonce,
    };
    stage.apply([OutsideInput::Identify(address).into()]);
    stage
}

/// The west has five crates, and the east takes its messages.
pub(crate) fn pair() -> (Stage, Stage) {
    let (mut west, mut east) = (empty("west", 1), empty("east", 2));
    for stage in [&mut west, &mut east] {
        value(stage.ask(publish(CARAVAN.clone(), None)));
    }
    value(west.ask(invoke("stock", (1u64, 5u64))));
    value(east.ask(Action::Outside(Order::Accept("west".into(), true))));
    (west, east)
}

pub(crate) fn restored(old: &Stage, nonce: u64) -> Stage {
    let mut new = empty(&old.world.outside().address.name, nonce);
    for step in old.world.restoration(50).unwrap() {
        value(take_step(&mut new, step));
    }
    new
}

pub(crate) fn take_step(new: &mut Stage, step: Restoration) -> Answer {
    let key =
        u128::from(new.world.outside().address.nonce) << 100 | u128::from(new.world.position().0);
    new.answer(keyed(Identity::OWNER, key, Action::Restore(step)))
}

/// Sends 32 KiB, and says whether the outbox took it.
fn send_blob(from: &mut Stage, to: &str) -> bool {
    result(from.ask(invoke(
        "send_blob",
        (to.to_owned(), "none".to_owned(), 32u32 << 10),
    )))
    .is_ok()
}

/// A delivery that comes so many hours into the cluster's steady time.
fn webhook(number: u128, hours: u64) -> Action {
    let (id, steady) = (number.to_le_bytes(), Duration::from_hours(hours));
    Action::Outside(Order::DeliverAt(
        "paid".into(),
        id,
        Payload::default(),
        steady,
    ))
}

pub(crate) fn ship(from: &mut Stage) {
    value(from.ask(invoke("ship", "east".to_owned())));
}

/// The messages after a number, as a primary would send them.
pub(crate) fn parcel(from: &mut Stage, to: &Stage, after: u64) -> Parcel {
    let to = Some(to.world.outside().address.clone());
    from.apply([OutsideInput::Bind {
        name: "east".into(),
        through: u64::MAX,
        to,
    }
    .into()]);
    from.world
        .outside()
        .parcel("east", (after, u64::MAX), from.world.position())
        .unwrap()
}

pub(crate) fn exchange(from: &mut Stage, to: &mut Stage) -> [Input; 2] {
    let parcel = parcel(from, to, 0);
    let (stream, parcel) = (parcel.stream, Input::from(OutsideInput::Parcel(parcel)));
    to.apply([parcel.clone()]);
    let receipt = Input::from(OutsideInput::Receipt(
        to.world
            .outside()
            .receipt(stream, to.world.position())
            .unwrap(),
    ));
    from.apply([receipt.clone()]);
    [parcel, receipt]
}

pub(crate) fn ids(stage: &Stage, table: &str) -> Vec<u64> {
    stage.rows(stage.world.tables().schema().table_id(table).unwrap())
}

fn notes(stage: &Stage) -> u64 {
    stage
        .world
        .tables()
        .len(stage.world.tables().schema().table_id("note").unwrap())
        - 1
}

#[test]
fn a_parcel_that_overtakes_or_repeats_another_runs_nothing_even_after_a_snapshot() {
    let (mut west, mut east) = pair();
    (0..2).for_each(|_| ship(&mut west));

    let second = parcel(&mut west, &east, 1);
    east.apply([OutsideInput::Parcel(second).into()]);
    assert!(ids(&east, "cargo").is_empty());

    let [parcel, _] = exchange(&mut west, &mut east);
    let mut frozen = east.world.freeze();
    frozen.header = reprise_world::Header::decode(&frozen.header.encode()).unwrap();
    east.world = World::restore(runtime(), frozen).unwrap();
    east.wait(Duration::from_hours(10_000));
    east.apply([parcel]);

    assert_eq!((ids(&east, "cargo"), notes(&east)), (vec![1, 2], 0));
    east.world.audit().finish().unwrap();
}

#[test]
fn what_is_on_its_way_outlasts_an_upgrade_of_both_sides() {
    let (mut west, mut east) = pair();
    ship(&mut west);
    let first = parcel(&mut west, &east, 0);
    east.apply([OutsideInput::Parcel(first).into()]);
    ship(&mut west);

    west.upgrade(CARAVAN.clone(), Some(20_000)).unwrap();
    east.upgrade(CARAVAN.clone(), Some(20_000)).unwrap();
    exchange(&mut west, &mut east);

    assert_eq!((ids(&east, "cargo"), notes(&east)), (vec![1, 2], 0));
    assert_eq!(west.world.outside().totals.delivered, 2);
}

#[test]
fn a_refusal_stands_though_a_repeat_of_the_parcel_would_now_be_taken() {
    let (mut west, mut east) = pair();
    value(east.ask(Action::Outside(Order::Accept("west".into(), false))));
    ship(&mut west);
    let [parcel, receipt] = exchange(&mut west, &mut east);

    value(east.ask(Action::Outside(Order::Accept("west".into(), true))));
    east.apply([parcel]);
    west.apply([receipt]);

    assert_eq!(
        (
            ids(&west, "cargo").len(),
            ids(&east, "cargo").len(),
            notes(&west)
        ),
        (5, 0, 0)
    );
}

#[test]
fn only_a_message_that_never_left_is_refused_when_its_receiver_is_deleted() {
    let (mut west, east) = pair();
    ship(&mut west);
    let late = parcel(&mut west, &east, 0);
    ship(&mut west);

    let nowhere = OutsideInput::Bind {
        name: "east".into(),
        through: u64::MAX,
        to: None,
    };
    west.apply([
        nowhere.into(),
        OutsideInput::Gone(east.world.outside().address.clone()).into(),
    ]);
    let mut namesake = restored(&east, 3);
    namesake.apply([OutsideInput::Parcel(late).into()]);

    assert_eq!(
        (ids(&west, "doubt"), ids(&west, "cargo")),
        (vec![1], vec![2, 3, 4, 5])
    );
    assert!(ids(&namesake, "cargo").is_empty());
}

#[test]
fn a_restored_sender_is_held_repeats_nothing_and_has_its_new_messages_taken() {
    let (mut west, mut east) = pair();
    ship(&mut west);
    let mut again = restored(&west, 3);
    let key = |it: &Stage| {
        it.world
            .outside()
            .outbox
            .after("east", 0)
            .last()
            .unwrap()
            .idempotency_key()
    };
    assert!(again.world.outside().is_held && key(&again) == key(&west));

    value(west.ask(invoke(
        "send_blob",
        ("east".to_owned(), "none".to_owned(), 0u32),
    )));
    ship(&mut again);
    assert_ne!(key(&again), key(&west));
    exchange(&mut west, &mut east);
    (0..2).for_each(|_| _ = exchange(&mut again, &mut east));

    assert_eq!((ids(&east, "cargo"), notes(&east)), (vec![1, 2], 0));
}

#[test]
fn a_sender_that_has_lost_some_of_its_past_does_not_use_its_numbers_again() {
    let (mut west, mut east) = pair();
    ship(&mut west);
    exchange(&mut west, &mut east);
    let mut survivor = Stage::over(World::restore(runtime(), west.world.freeze()).unwrap());
    value(west.ask(invoke(
        "send_blob",
        ("east".to_owned(), "none".to_owned(), 0u32),
    )));
    exchange(&mut west, &mut east);

    survivor.apply([Input::Begin(Beginning {
        era: 1,
        revision: Revision::NEWEST,
        predecessors: None,
    })]);
    ship(&mut survivor);
    exchange(&mut survivor, &mut east);

    assert_eq!(ids(&east, "cargo"), [1, 2]);
}

#[test]
fn a_webhook_runs_once_over_three_days_and_a_restore_unless_it_failed() {
    let (mut west, _) = pair();
    let delivery = || Action::Outside(Order::Deliver("paid".into(), [9; 16], Payload::default()));
    let broken = |value: Option<&str>| {
        Action::Outside(Order::Setting("broken".into(), value.map(String::from)))
    };
    value(west.ask(broken(Some("yes"))));
    assert!(result(west.ask(delivery())).is_err());
    value(west.ask(broken(None)));

    value(west.ask(delivery()));
    west.wait(Duration::from_hours(72));
    let mut again = restored(&west, 3);
    value(again.ask(delivery()));

    assert_eq!(notes(&again), 1);
}

fn knows_first(stage: &Stage) -> bool {
    stage.world.outside().has_taken(&0u128.to_le_bytes())
}

#[test]
fn leaps_of_the_worlds_time_take_nothing_from_a_webhooks_four_days_even_in_a_full_world() {
    for quota_bytes in [None, Some(2 * FREE_OUTSIDE_BYTES)] {
        let (_, mut east) = pair();
        value(east.ask(Action::SetQuota(quota_bytes)));
        (0..1000).for_each(|it| _ = value(east.ask(webhook(it, 0))));

        let forgotten = (1..400).find(|&step| {
            east.wait(Duration::from_hours(5 * 24));
            value(east.ask(webhook(1000 + u128::from(step), step / 2)));
            !knows_first(&east)
        });

        assert_eq!(forgotten, Some(2 * 97));
    }
}

#[test]
fn a_log_of_revision_7_ages_webhooks_by_their_gaps_and_the_rise_begins_their_days_again() {
    for (revision, hours) in [(7, 97..=101), (8, 98..=98)] {
        let mut stage = Stage::over(World::new(runtime()));
        stage.apply([revise(&[7])]);
        value(stage.ask(publish(CARAVAN.clone(), None)));
        let unstamped = |number: u128| {
            let order = Order::Deliver("paid".into(), number.to_le_bytes(), Payload::default());
            Action::Outside(order)
        };
        value(stage.ask(unstamped(0)));
        stage.wait(Duration::from_hours(5 * 24));
        value(stage.ask(unstamped(1)));
        stage.apply([revise(&[revision])]);

        let forgotten = (1..200).find(|&hour| {
            stage.wait(Duration::from_hours(1));
            value(stage.ask(match revision {
                7 => unstamped(1 + u128::from(hour)),
                _ => webhook(1 + u128::from(hour), hour),
            }));
            !knows_first(&stage)
        });
        assert!(
            forgotten.is_some_and(|it| hours.contains(&it)),
            "{forgotten:?}"
        );
    }
}

#[test]
fn a_restore_begins_a_webhooks_days_again_in_the_steady_time_of_its_own_cluster() {
    let (mut west, _) = pair();
    value(west.ask(webhook(0, 500)));

    for start in [0, 1000] {
        let mut again = restored(&west, 3);
        let forgotten = (0..200).find(|&hour| {
            again.wait(Duration::from_hours(1));
            value(again.ask(webhook(1 + u128::from(hour), start + hour)));
            !knows_first(&again)
        });
        assert_eq!(forgotten, Some(97));
    }
}

#[test]
fn a_node_whose_directory_is_behind_ages_no_webhook() {
    let (_, mut east) = pair();
    value(east.ask(webhook(1, 500)));
    value(east.ask(webhook(0, 100)));
    east.wait(Duration::from_hours(5 * 24));

    value(east.ask(webhook(2, 501)));

    assert!(knows_first(&east));
}

#[test]
fn a_world_that_webhooks_have_filled_in_one_burst_has_room_again_after_four_days() {
    let (_, mut east) = pair();
    (0..2000).for_each(|it| _ = value(east.ask(webhook(it, 0))));
    value(east.ask(Action::SetQuota(Some(FREE_OUTSIDE_BYTES / 2))));
    east.wait(Duration::from_hours(97));

    let mut answers = (0..500).map(|_| east.ask(webhook(2000, 97)));
    assert!(answers.any(|it| matches!(it, Answer::Ran(_))));
}

#[test]
fn the_ids_of_earlier_weeks_webhooks_do_not_pile_up_in_a_quota() {
    let (_, mut east) = pair();
    value(east.ask(Action::SetQuota(Some(4 * FREE_OUTSIDE_BYTES))));
    for week in 0..3 {
        let first = u128::from(week) * 1500;
        (0..1500).for_each(|it| _ = value(east.ask(webhook(first + it, week * 7 * 24))));
        let is_kept = |it: &u128| east.world.outside().has_taken(&it.to_le_bytes());
        assert_eq!((0..4500).filter(is_kept).count(), 1500);
        east.wait(Duration::from_hours(7 * 24));
    }
}

#[test]
fn a_receiver_learns_nothing_with_which_to_speak_for_its_sender_elsewhere() {
    let (mut west, mut east) = pair();
    value(west.ask(invoke("ship", "north".to_owned())));
    ship(&mut west);
    let mut forged = parcel(&mut west, &east, 0);
    let heard_in_the_north = west.world.outside().outbox.after("north", 0).next();
    (forged.from.name, forged.stream) = ("north".into(), heard_in_the_north.unwrap().stream);
    forged.acknowledged = 1000;

    east.apply([OutsideInput::Parcel(forged).into()]);
    exchange(&mut west, &mut east);

    assert_eq!(
        (ids(&east, "cargo"), ids(&west, "doubt")),
        (vec![2], vec![])
    );
}

#[test]
fn an_outbox_takes_a_part_of_the_quota_and_a_full_world_can_still_send_a_little() {
    const QUOTA_BYTES: u64 = 4 << 20;
    let (mut west, mut east) = pair();
    value(west.ask(Action::SetQuota(Some(QUOTA_BYTES))));
    value(east.ask(Action::SetQuota(Some(1))));

    let taken = [&mut west, &mut east].map(|from| {
        (0..100)
            .filter(|it| send_blob(from, &format!("stalled-{it}")))
            .count()
    });

    assert_eq!(taken, [30, 6]);
    let used = west.world.room().used_bytes;
    assert!((QUOTA_BYTES / 8..QUOTA_BYTES / 4).contains(&used), "{used}");
}

#[test]
fn a_full_world_remembers_no_more_senders_or_webhooks_and_loses_neither() {
    let (mut west, mut east) = pair();
    (0..2000).for_each(|it| _ = value(east.ask(webhook(it, 0))));
    assert!(east.world.room().used_bytes > FREE_OUTSIDE_BYTES);
    value(east.ask(Action::SetQuota(Some(FREE_OUTSIDE_BYTES / 2))));

    ship(&mut west);
    let first = parcel(&mut west, &east, 0);
    east.apply([OutsideInput::Parcel(first).into()]);
    assert_eq!(east.world.outside().totals.received, 0);
    assert_eq!(
        never_runs(east.ask(webhook(2000, 0))),
        ErrorCode::Overloaded
    );

    let mut small = empty("east", 3);
    value(small.ask(Action::SetQuota(Some(FREE_OUTSIDE_BYTES / 2))));
    let refused = east
        .world
        .restoration(1 << 14)
        .unwrap()
        .find(|it| matches!(take_step(&mut small, it.clone()), Answer::NeverRuns(_)));
    assert!(matches!(refused, Some(Restoration::Outside(_))));

    value(east.ask(Action::SetQuota(None)));
    exchange(&mut west, &mut east);
    value(east.ask(webhook(2000, 0)));
    assert_eq!(ids(&east, "cargo"), [1]);
}

#[test]
fn a_world_far_over_its_quota_turns_back_a_known_senders_whole_parcel() {
    let (mut west, mut east) = pair();
    ship(&mut west);
    exchange(&mut west, &mut east);
    (0..2000).for_each(|it| _ = value(east.ask(webhook(it, 0))));
    value(east.ask(Action::SetQuota(Some(FREE_OUTSIDE_BYTES / 2))));

    (0..4).for_each(|_| ship(&mut west));
    exchange(&mut west, &mut east);

    assert_eq!(ids(&west, "cargo"), [2, 3, 4, 5]);
}

#[test]
fn a_restore_or_a_match_that_lacks_any_part_of_the_outside_does_not_open() {
    let (mut west, mut east) = pair();
    ship(&mut west);
    exchange(&mut west, &mut east);
    ship(&mut east);
    value(east.ask(webhook(1, 0)));
    let restore = Vec::from_iter(east.world.restoration(1).unwrap());
    let template = Vec::from_iter(east.world.template(1000).unwrap());

    for (steps, count) in [(restore, 5), (template, 1)] {
        let parts = Vec::from_iter(
            steps
                .iter()
                .filter(|it| matches!(it, Restoration::Outside(_))),
        );
        assert_eq!(parts.len(), count);
        for lost in parts {
            let mut new = empty("east", 3);
            for step in steps.iter().filter(|it| *it != lost) {
                take_step(&mut new, step.clone());
            }
            assert!(!new.world.is_published());
        }
    }
}

#[test]
fn a_message_to_itself_that_had_left_reaches_the_world_that_is_restored_under_its_name() {
    let (_, mut east) = pair();
    value(east.ask(invoke("stock", (1u64, 1u64))));
    ship(&mut east);
    parcel(&mut east, &empty("east", 2), 0);

    let mut again = restored(&east, 3);
    let parcel = parcel(&mut again, &empty("east", 3), 0);
    again.apply([OutsideInput::Parcel(parcel).into()]);

    assert_eq!(ids(&again, "cargo"), [1]);
}

#[test]
fn a_route_binds_new_messages_in_order_until_it_expires_or_its_world_is_gone() {
    let (mut west, mut east) = pair();
    let to = east.world.outside().address.clone();
    let route = || [OutsideInput::Route(to.clone()).into()];
    let is_next_bound = |west: &mut Stage| {
        assert!(send_blob(west, "east"));
        west.world
            .outside()
            .outbox
            .after("east", 0)
            .last()
            .unwrap()
            .bound_to
            .is_some()
    };

    ship(&mut west);
    west.apply(route());
    assert!(!is_next_bound(&mut west));
    exchange(&mut west, &mut east);
    assert!(is_next_bound(&mut west));
    west.wait(ROUTE_LIFETIME);
    assert!(!is_next_bound(&mut west));

    parcel(&mut west, &east, 0);
    west.apply(route());
    west.apply([OutsideInput::Gone(to).into()]);
    assert!(!is_next_bound(&mut west));
}

#[test]
fn one_receipt_runs_many_cheap_outcomes_but_only_a_few_costly_ones() {
    let settled_by_one_receipt = |steps: u32| {
        let mut east = empty("east", 2);
        value(east.ask(publish(
            reprise_builder::bundled_module("echo").unwrap().into(),
            None,
        )));
        (0..20).for_each(|_| _ = value(east.ask(invoke("shout", steps))));
        let parcel = parcel(&mut east, &empty("east", 2), 0);
        let stream = parcel.stream;
        east.apply([OutsideInput::Parcel(parcel).into()]);
        let receipt = east.world.outside().receipt(stream, east.world.position());
        east.apply([OutsideInput::Receipt(receipt.unwrap()).into()]);
        let outside = east.world.outside();
        assert_eq!(
            outside.correspondent(2).unwrap().delivered,
            outside.totals.delivered
        );
        outside.totals.delivered
    };

    assert_eq!(settled_by_one_receipt(0), 20);
    assert!((1..8).contains(&settled_by_one_receipt(1_000_000)));
}

#[test]
fn a_deleted_receivers_final_receipts_bring_back_just_the_crates_that_it_never_took() {
    let (mut west, mut east) = pair();
    ship(&mut west);
    let taken = parcel(&mut west, &east, 0);
    east.apply([OutsideInput::Parcel(taken.clone()).into()]);
    ship(&mut west);
    parcel(&mut west, &east, 0);

    let east = east.world.outside();
    let input =
        |from| reprise_world::outside::final_receipt(&east.final_receipts(), from, taken.stream);
    west.apply([input(&east.address).unwrap().into_input("east").into()]);

    assert_eq!(
        (ids(&west, "cargo"), ids(&west, "doubt")),
        (vec![2, 3, 4, 5], vec![])
    );
    assert_eq!(input(&taken.from), None, "they are no other history's");
}

/// The crates that are left in doubt when a receiver is deleted, after as many other senders as it remembers have each
/// sent it a message with this number.
fn doubts_behind_other_senders(last: u64) -> Vec<u64> {
    let (mut west, mut east) = pair();
    ship(&mut west);
    let taken = parcel(&mut west, &east, 0);
    east.apply([OutsideInput::Parcel(taken.clone()).into()]);
    for number in 1..1u128 << 15 {
        let mut later = taken.emptied();
        later.stream.0 = number.to_le_bytes();
        later.messages[0].sent_at.0 += 1;
        (later.acknowledged, later.messages[0].number) = (last - 1, last);
        east.apply([OutsideInput::Parcel(later).into()]);
    }

    let east = east.world.outside();
    let input =
        reprise_world::outside::final_receipt(&east.final_receipts(), &east.address, taken.stream);
    west.apply([input.unwrap().into_input("east").into()]);

    ids(&west, "doubt")
}

#[test]
fn the_final_receipts_have_room_for_every_sender_that_a_world_remembers() {
    assert!(doubts_behind_other_senders(1).is_empty());
}

#[test]
fn a_sender_that_the_final_receipts_have_no_room_for_is_left_in_doubt() {
    assert_eq!(doubts_behind_other_senders(1 << 60), [1]);
}

/// KN-8. The receiver has lost its majority as the parcel left, and is deleted with no final receipts.
#[test]
#[should_panic = "a crate that never arrived is in doubt"]
fn a_crate_that_was_on_its_way_as_its_receiver_lost_its_disks_comes_back() {
    let (mut west, east) = pair();
    ship(&mut west);
    parcel(&mut west, &east, 0);

    west.apply([OutsideInput::Gone(east.world.outside().address.clone()).into()]);

    assert!(
        ids(&west, "doubt").is_empty(),
        "a crate that never arrived is in doubt"
    );
}

#[test]
fn an_answer_has_the_first_cause_that_its_message_had() {
    let cause_of_answer = |kind: fn(Parcel) -> OutsideInput| {
        let (mut west, mut east) = (pair().0, empty("east", 2));
        value(east.ask(publish(
            reprise_builder::bundled_module("echo").unwrap().into(),
            None,
        )));
        value(east.ask(Action::Outside(Order::Accept("west".into(), true))));
        value(west.ask(invoke(
            "send_blob",
            ("east".to_owned(), "answer".to_owned(), 0u32),
        )));

        let parcel = parcel(&mut west, &east, 0);
        east.apply([kind(parcel).into()]);

        east.world.outside().outbox.get("west", 1).unwrap().timer_of
    };

    assert_eq!(
        cause_of_answer(|it| OutsideInput::Routine(it, WorldId(9))),
        Some(WorldId(9))
    );
    assert_eq!(cause_of_answer(OutsideInput::Parcel), None);
}
