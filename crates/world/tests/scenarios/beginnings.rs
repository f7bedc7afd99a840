//! The first input of a history.

use reprise_types::input::{Beginning, Input};
use reprise_types::{ErrorCode, Position, Revision};
use reprise_world::{NoticeBody, World};

use crate::recorder;
use crate::stage::*;

fn begin(era: u64, predecessors: Option<Position>) -> Input {
    Input::Begin(Beginning {
        era,
        revision: Revision::NEWEST,
        predecessors,
    })
}

#[test]
fn only_a_world_that_has_run_nothing_starts_beyond_its_predecessors() {
    let far = Position(START.0 as u64 * 2);
    let [mut first, mut later] = [(); 2].map(|()| Stage::unpublished());

    first.apply([begin(0, None), begin(0, Some(far))]);
    later.apply([begin(0, Some(far))]);

    assert_eq!(first.world.position(), Position(2));
    assert_eq!(first.world.revision(), Revision::NEWEST);
    assert!(later.world.position() > far);
}

#[test]
fn an_era_ends_every_session_once_and_the_game_sees_its_players_leave() {
    let mut stage = Stage::new();
    let old = stage.join(2);

    let told = stage.notice(begin(1, None));
    assert!(matches!(told, NoticeBody::Detached(_)));
    assert!(stage.world.position() >= Position(START.0 as u64));
    assert_eq!(
        stage.rejection(resume(2, old, 2)),
        ErrorCode::SessionExpired
    );
    stage.wait(SECOND);
    assert_eq!(stage.ran(), ["disconnect(2)"]);

    let new = stage.join(3);
    let mut stage = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());
    assert_eq!(stage.apply([begin(1, None)]), []);
    value(stage.answer(act(new, 1, 7)));
}

#[test]
fn an_era_begins_beyond_those_that_were_given_up_even_if_time_has_stood_still() {
    let [mut lost, mut survivor] = [(); 2].map(|()| Stage::new());

    lost.apply([begin(1, None), begin(2, None)]);
    lost.join(2);
    survivor.apply([begin(3, None)]);

    assert!(survivor.world.position() > lost.world.position());
}

#[test]
fn an_era_begins_beyond_a_successor_that_was_given_up() {
    let far = Position(START.0 as u64 * 2);
    let is_beyond = |revision| {
        let mut stage = crate::bulk::published(recorder::module(), revision);
        stage.apply([begin(1, Some(far))]);
        stage.world.position() > far
    };

    assert!(is_beyond(Revision::NEWEST) && !is_beyond(Revision(8)));
}

#[test]
fn worlds_that_count_the_same_positions_give_out_different_sessions() {
    let [mut old, mut new] = [1, 2].map(|seed| {
        let mut stage = Stage::unpublished();
        stage.seed = [seed; 16];
        stage.apply([begin(0, None)]);
        value(stage.ask(publish(recorder::module(), None)));
        stage
    });
    let (stale, first) = (old.join(2), new.join(2));
    assert_eq!(old.world.position(), new.world.position());

    let claim = resume(2, stale, 2);
    assert_eq!(new.rejection(claim), ErrorCode::SessionExpired);

    let mut new = Stage::over(World::restore(runtime(), new.world.freeze()).unwrap());
    let second = new.join(3);
    assert_eq!(
        second.0,
        first.0 + new.world.position().0 - old.world.position().0
    );
    new.apply([begin(1, None)]);
    assert!(new.world.position().0 > second.0 && new.join(4) > second);
}
