//! The world that lists the others.

use reprise_types::input::Action;
use reprise_types::{BootId, Data, ErrorCode, Identity, WorldId};
use reprise_world::{World, directory};

use crate::recorder;
use crate::stage::*;

fn create(name: &str, boot: u64) -> Action {
    Action::Invoke(directory::create_world(name, &[BootId(boot)]))
}

#[test]
fn a_name_is_given_one_id_however_often_it_is_asked_for() {
    let mut stage = Stage::over(World::directory(runtime()));

    let ids = [("vale", 1), ("val", 2), ("vale", 3)]
        .map(|(name, boot)| u64::from_packed(&value(stage.ask(create(name, boot)))).unwrap());

    assert_eq!(ids, [1, 2, 1]);
    let restored = World::restore(runtime(), stage.world.freeze()).unwrap();
    let worlds: Vec<_> = directory::worlds(restored.tables()).collect();
    assert_eq!(worlds.len(), 2);
    assert_eq!(
        (worlds[0].id, &worlds[0].boots[..]),
        (WorldId(1), &[BootId(1)][..])
    );
    assert_eq!(
        directory::find(restored.tables(), "val").as_ref(),
        worlds.get(1)
    );
}

#[test]
fn bad_names_players_and_modules_are_turned_away() {
    let mut stage = Stage::over(World::directory(runtime()));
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
