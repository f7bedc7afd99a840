//! Any reducer can read its caller's account, and a player who has one is never taken for a guest.

use reprise_builder::bundled_module;
use reprise_types::input::{Action, Attach, Claim, Input, Restoration};
use reprise_types::limits::PRESENCE_GRACE;
use reprise_types::{Account, Answer, Bytes, Data, ErrorCode, Identity, SessionId, TableId};
use reprise_world::{Header, World};

use crate::stage::*;

fn lobby() -> Stage {
    let mut stage = Stage::over(World::new(runtime()).at_newest_revision());
    value(stage.ask(publish(module(), None)));
    stage
}

fn module() -> Bytes {
    bundled_module("lobby").unwrap().into()
}

fn ann(role: &str) -> Account {
    Account {
        issuer: "studio".into(),
        subject: "ann".into(),
        claims: vec![
            ("roles".into(), role.into()),
            ("note".into(), String::new()),
        ],
        guest: Some(Identity::guest(9)),
    }
}

fn signed_in(input: Input, role: &str) -> Input {
    input.with_account(Some(Some(ann(role)).to_packed().into()))
}

fn arrival(identity: Identity, attachment: u32) -> Input {
    Input::Attach(Box::new(Attach {
        origin: connection(attachment),
        identity,
        claim: Claim::Open { nonce: 1 },
        attachment: attachment.into(),
    }))
}

fn shown(answer: Answer) -> Option<Account> {
    Data::from_packed(&value(answer)).unwrap()
}

fn introduce(stage: &mut Stage, session: SessionId, sequence: u64) -> Option<Account> {
    shown(stage.answer(Input::Call(call(
        session,
        sequence,
        invocation("introduce", ()),
    ))))
}

#[test]
fn a_session_keeps_its_latest_account_through_a_snapshot_and_shows_it_to_no_other() {
    let mut stage = lobby();
    let session = stage.attached(signed_in(arrival(Identity::account(1), 1), "a"));
    let guest = stage.attached(arrival(Identity::guest(2), 2));

    let mut frozen = stage.world.freeze();
    frozen.header = Header::decode(&frozen.header.encode()).unwrap();
    let mut stage = Stage::over(World::restore(runtime(), frozen).unwrap());

    assert_eq!(introduce(&mut stage, session, 1), Some(ann("a")));
    assert_eq!(introduce(&mut stage, guest, 1), None);
    assert_eq!(shown(stage.ask(invoke("introduce", ()))), None);
    stage.apply([signed_in(arrival(Identity::account(1), 3), "b")]);
    assert_eq!(introduce(&mut stage, session, 2), Some(ann("b")));
    let request = keyed(Identity::account(1), 1, invoke("introduce", ()));
    assert_eq!(shown(stage.answer(signed_in(request, "c"))), Some(ann("c")));
}

#[test]
fn a_session_that_resumes_without_an_account_keeps_its_own() {
    let mut stage = lobby();
    let session = stage.attached(signed_in(arrival(Identity::account(1), 1), "a"));
    stage.apply([detach(session, 1, false)]);

    assert_eq!(stage.attached(arrival(Identity::account(1), 2)), session);

    assert_eq!(introduce(&mut stage, session, 1), Some(ann("a")));
}

#[test]
fn a_resume_brings_no_account_that_connect_would_refuse() {
    let mut stage = lobby();
    let session = stage.attached(signed_in(arrival(Identity::account(1), 1), "a"));

    stage.apply([signed_in(arrival(Identity::account(1), 2), "banned")]);

    assert_eq!(introduce(&mut stage, session, 1), Some(ann("a")));
}

/// How many players are listed in the end, in a world that is made by these steps with a snapshot after each.
fn players_left(steps: impl Iterator<Item = Restoration>) -> u64 {
    after_departures(steps).world.tables().len(TableId(0))
}

fn after_departures(steps: impl Iterator<Item = Restoration>) -> Stage {
    let mut stage = Stage::over(World::new(runtime()).at_newest_revision());
    for (key, step) in (1000..).zip(steps) {
        value(stage.answer(keyed(Identity::OWNER, key, Action::Restore(step))));
        let mut frozen = stage.world.freeze();
        frozen.header = Header::decode(&frozen.header.encode()).unwrap();
        stage.world = World::restore(runtime(), frozen).unwrap();
    }
    assert_eq!(stage.world.tables().len(TableId(0)), 1);
    stage.wait(PRESENCE_GRACE);
    stage
}

#[test]
fn only_the_template_sends_what_its_player_sends_on_leaving() {
    let mut template = lobby();
    let session = template.attached(signed_in(arrival(Identity::account(1), 1), "looter"));

    let copy = after_departures(template.world.template(100).unwrap());
    template.apply([detach(session, 1, true)]);

    assert_eq!(
        [template, copy].map(|it| it.world.outside().outbox.waiting()),
        [1, 0]
    );
}

#[test]
fn disconnect_reads_the_account_after_a_restore() {
    let mut old = lobby();
    old.attached(signed_in(arrival(Identity::account(1), 1), "a"));

    assert_eq!(players_left(old.world.restoration(100).unwrap()), 0);
}

#[test]
fn disconnect_runs_for_a_signed_in_player_whose_account_was_never_logged() {
    let mut old = lobby();
    // The lobby lets a player leave only with the account that they came with.
    let blank = Some(Account::default()).to_packed();
    old.attached(arrival(Identity::account(1), 1).with_account(Some(blank.into())));
    let steps = old.world.restoration(100).unwrap();

    assert_eq!(
        players_left(steps.filter(|it| !matches!(it, Restoration::Accounts(_)))),
        0
    );
}

#[test]
fn a_match_begins_no_earlier_than_its_templates_time() {
    let mut template = lobby();
    template.wait(std::time::Duration::from_secs(3600));
    template.attached(signed_in(arrival(Identity::account(1), 1), "a"));

    let copy = after_departures(template.world.template(100).unwrap());

    assert!(copy.world.time() >= template.world.time());
}

#[test]
fn a_match_sees_its_templates_players_leave() {
    let mut template = lobby();
    template.attached(signed_in(arrival(Identity::account(1), 1), "a"));

    assert_eq!(players_left(template.world.template(100).unwrap()), 0);
}

#[test]
fn disconnect_reads_the_account_however_its_player_leaves() {
    for says_goodbye in [true, false] {
        let mut stage = lobby();
        let session = stage.attached(signed_in(arrival(Identity::account(1), 1), "a"));

        stage.apply([detach(session, 1, says_goodbye)]);
        stage.wait(PRESENCE_GRACE);

        assert_eq!(stage.world.tables().len(TableId(0)), 0);
    }
}

#[test]
fn only_a_replay_with_another_module_lets_in_a_player_whose_account_was_not_logged() {
    let mut stage = lobby();
    assert_eq!(
        stage.rejection(arrival(Identity::account(1), 1)),
        ErrorCode::Unavailable
    );

    stage.world.substitute(&module()).unwrap();

    let session = stage.attached(arrival(Identity::account(1), 2));
    assert_eq!(introduce(&mut stage, session, 1), Some(Account::default()));
}
