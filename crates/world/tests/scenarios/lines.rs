//! What a world hears of the others, how its messages follow a receiver that is restored, and what a fork may send.

use reprise_types::input::{Action, Beginning, Input, Succession};
use reprise_types::outside::{Address, Order, OutsideInput, Settlement};
use reprise_types::{NodeId, Pledge, Position, Revision, WorldId};
use reprise_world::outside::{BIRTH, END, final_receipt, final_receipts_nonce};
use reprise_world::{Header, World};

use crate::messages::{empty, exchange, ids, pair, parcel, restored, ship, take_step};
use crate::stage::*;

fn address(of: &Stage) -> Address {
    of.world.outside().address.clone()
}

fn heard(by: &Stage, nonce: u64) -> Option<Position> {
    let peer = by.world.outside().correspondent(nonce);
    peer.map(|it| it.position)
}

fn reloaded(stage: &mut Stage) -> Stage {
    let mut frozen = stage.world.freeze();
    frozen.header = Header::decode(&frozen.header.encode()).unwrap();
    Stage::over(World::restore(runtime(), frozen).unwrap())
}

fn successor(of: &mut Stage, name: &str, nonce: u64, has_accepted_loss: bool) -> Stage {
    let (mut state, mut new) = (reloaded(of).world, empty(name, nonce));
    state.prepare_successor(has_accepted_loss);
    (state.restoration(50).unwrap()).for_each(|step| _ = value(take_step(&mut new, step)));
    new
}

fn match_of(template: &Stage) -> Stage {
    let mut new = empty("west--1", 99);
    (template.world.template(50).unwrap()).for_each(|step| _ = value(take_step(&mut new, step)));
    new
}

fn follow(name: &str, from: u64, to: &Stage) -> [Input; 1] {
    let (name, to) = (name.to_owned(), address(to));
    [OutsideInput::Follow { name, from, to }.into()]
}

/// Tells a world that there is no such receiver, and returns the crates that it is then in doubt about.
fn doubts_without(name: &str, sender: &mut Stage) -> Vec<u64> {
    let (name, through, to) = (name.to_owned(), u64::MAX, None);
    sender.apply([OutsideInput::Bind { name, through, to }.into()]);
    assert_eq!(sender.world.outside().outbox.waiting(), 0);
    ids(sender, "doubt")
}

#[test]
fn binding_a_message_hears_its_receivers_birth_and_id_which_a_snapshot_keeps() {
    let binds: [fn(&mut Stage, &Stage); 2] = [
        |west, east| {
            ship(west);
            parcel(west, east, 0);
        },
        |west, east| {
            west.apply([OutsideInput::Route(address(east)).into()]);
            assert_eq!(heard(west, 2), None);
            ship(west);
        },
    ];
    for bind in binds {
        let (mut west, east) = pair();

        bind(&mut west, &east);

        let west = reloaded(&mut west);
        assert_eq!(heard(&west, 2), Some(BIRTH));
        assert_eq!(west.world.outside().newest_heard(), WorldId(2));
    }
}

#[test]
fn a_replay_sees_each_dealing_with_a_peer_that_it_had_already_heard_more_from() {
    let (mut west, mut east) = pair();
    ship(&mut west);
    exchange(&mut west, &mut east);
    west.world.watch_dealings();

    ship(&mut west);
    assert!(west.world.take_dealings().is_empty());
    parcel(&mut west, &east, 0);
    assert_eq!(west.world.take_dealings()[&2].position, BIRTH);
    exchange(&mut west, &mut east);
    assert_eq!(
        west.world.take_dealings()[&2].position,
        east.world.position()
    );
}

#[test]
fn final_receipts_are_heard_to_the_end_but_an_id_of_an_earlier_cluster_is_not() {
    let (mut west, east) = pair();
    ship(&mut west);
    let stream = parcel(&mut west, &east, 0).stream;
    let mut again = successor(&mut west, "west", 3, false);
    let receipts = east.world.outside().final_receipts();

    let ended = final_receipt(&receipts, &address(&east), stream).unwrap();
    again.apply([ended.into_input("east").into()]);

    assert_eq!(final_receipts_nonce(&receipts), Some(2));
    assert_eq!(heard(&again, 2), Some(END));
    assert_eq!(again.world.outside().newest_heard(), WorldId::DIRECTORY);
}

#[test]
fn bound_messages_run_once_in_a_receiver_that_is_restored_under_another_name() {
    let (mut west, mut east) = pair();
    ship(&mut west);
    east.apply([OutsideInput::Parcel(parcel(&mut west, &east, 0)).into()]);
    ship(&mut west);
    parcel(&mut west, &east, 0);
    let mut dawn = successor(&mut east, "dawn", 7, false);

    west.apply(follow("east", 5, &dawn));
    assert_eq!(heard(&west, 7), None, "none was bound to that history");
    west.apply(follow("east", 2, &dawn));
    assert_eq!(heard(&west, 7), Some(BIRTH));
    let again = parcel(&mut west, &dawn, 0);
    dawn.apply([OutsideInput::Parcel(again.clone()).into()]);
    let receipt = (dawn.world.outside()).receipt(again.stream, dawn.world.position());
    west.apply([Settlement::Receipt(receipt.unwrap())
        .into_input("east")
        .into()]);

    assert_eq!(ids(&dawn, "cargo"), [1, 2]);
    assert_eq!(west.world.outside().totals.delivered, 2);
    assert_eq!(west.world.outside().correspondent(7).unwrap().name, "dawn");
}

#[test]
fn what_a_world_has_sent_itself_follows_it_to_another_name() {
    let (_, mut east) = pair();
    value(east.ask(invoke("stock", (1u64, 1u64))));
    ship(&mut east);
    let mut dawn = successor(&mut east, "dawn", 7, false);

    dawn.apply(follow("east", 2, &dawn));
    let own = dawn.world.outside().parcel("east", (0, u64::MAX), BIRTH);
    dawn.apply([OutsideInput::Parcel(own.unwrap()).into()]);

    assert_eq!(ids(&dawn, "cargo"), [1]);
}

#[test]
fn a_restored_message_to_no_world_is_refused_unless_some_history_that_counts_may_have_sent_it() {
    let (mut west, _) = pair();
    ship(&mut west);
    let mut exact = successor(&mut west, "west", 3, false);
    let mut lossy = successor(&mut west, "west", 4, true);
    ship(&mut lossy);
    let mut after_lossy = successor(&mut lossy, "west", 5, false);
    let mut after_an_era = reloaded(&mut exact);
    after_an_era.apply([Input::Begin(Beginning {
        era: 1,
        revision: Revision::NEWEST,
        predecessors: None,
    })]);

    assert!(doubts_without("east", &mut exact).is_empty());
    assert_eq!(ids(&exact, "cargo").len(), 5);
    for sender in [&mut lossy, &mut after_lossy, &mut after_an_era] {
        assert_eq!(doubts_without("east", sender), [1]);
    }
}

#[test]
fn a_restored_call_to_a_service_stays_in_doubt() {
    const SHOP: &str = "https://shop.test";
    let (mut west, _) = pair();
    let secret = Order::Secret("shop".into(), Some("sealed".into()));
    value(west.ask(Action::Outside(secret)));
    value(west.ask(invoke("buy", SHOP.to_owned())));
    let mut again = successor(&mut west, "west", 3, false);

    doubts_without(SHOP, &mut again);

    assert_eq!(again.world.outside().totals.unknown, 1);
}

#[test]
fn a_match_is_held_if_its_template_is_a_fork_that_has_not_been_released() {
    let hold = |it: &mut Stage, is_held| value(it.ask(Action::Outside(Order::Hold(is_held))));
    let is_match_held = |template: &Stage| match_of(template).world.outside().is_held;
    let (mut west, _) = pair();
    let mut fork = restored(&west, 3);

    assert!(is_match_held(&reloaded(&mut fork)));
    assert!(is_match_held(&successor(&mut fork, "west", 4, false)));
    assert!(match_of(&fork).world.outside().is_fork());

    assert!(!is_match_held(&successor(&mut west, "west", 5, false)));
    hold(&mut west, true);
    assert!(!is_match_held(&west));
    hold(&mut fork, false);
    assert!(!is_match_held(&fork));
}

#[test]
fn so_is_a_match_of_a_successor_that_an_earlier_command_has_filled_but_it_keeps_its_messages() {
    let (mut state, mut new) = (pair().0.world, empty("west", 3));
    state.bequeath(Some(("west", 1)), Succession::Latest);
    (state.restoration(50).unwrap()).for_each(|step| _ = value(take_step(&mut new, step)));

    let new = match_of(&new);

    assert!(new.world.outside().is_held && !new.world.outside().is_fork());
}

#[test]
fn so_is_a_match_of_what_may_be_a_fork_from_before_revision_8_but_it_keeps_its_messages() {
    let revise = |stage: &mut Stage, number| {
        let (node, revision) = (NodeId(1), Revision(number));
        stage.apply([Input::Revise(vec![Pledge { node, revision }])]);
    };
    let assert_matches = |template: &Stage, are_held| {
        let new = match_of(template);
        assert_eq!(new.world.outside().is_held, are_held);
        assert!(!new.world.outside().is_fork());
    };
    for (succession, may_be_fork) in [(Succession::Copy, true), (Succession::Latest, false)] {
        let (mut state, mut old) = (pair().0.world, Stage::over(World::new(runtime())));
        revise(&mut old, 7);
        state.bequeath(Some(("west", 1)), succession);
        (state.restoration(50).unwrap()).for_each(|step| _ = value(take_step(&mut old, step)));

        assert_matches(&old, may_be_fork);
        assert_matches(&successor(&mut old, "west", 3, false), may_be_fork);
        revise(&mut old, 8);
        assert_matches(&reloaded(&mut old), may_be_fork);
        assert_matches(&successor(&mut old, "west", 4, false), may_be_fork);

        for is_held in [false, true] {
            value(old.ask(Action::Outside(Order::Hold(is_held))));
            assert_matches(&old, false);
        }
    }
}
