//! A call that is on its way when its reducer's types grow.

use reprise_builder::bundled_module;
use reprise_types::input::Input;
use reprise_types::{Bytes, ErrorCode, Signature};
use reprise_world::World;

use crate::stage::*;

fn module(name: &str) -> Bytes {
    bundled_module(name).unwrap().into()
}

#[test]
fn a_call_that_was_packed_before_the_switch_runs_once_after_it() {
    let mut stage = Stage::over(World::new(runtime()).at_newest_revision());
    value(stage.ask(publish(module("gamut"), None)));
    let session = stage.attached(open(2, 1));
    let schema = stage.world.tables().schema().clone();
    let signature = Signature::of(schema.reducer(schema.reducer_id("place").unwrap()));
    let place = Input::Call(call(
        session,
        1,
        invocation("place", (2_u32, 3_u32, 5_i64)).signed(signature),
    ));
    stage.upgrade(module("gamut-grown"), None).unwrap();

    let answer = stage.answer(place.clone());

    assert_eq!(stage.answer(place), answer);
    let pieces =
        stage.rows::<((String, Option<i16>), u32, u64, i64)>(schema.table_id("piece").unwrap());
    assert_eq!(pieces, [(("é\u{0}2".into(), None), 2, 3, 1005)]);
    let garbled = call(session, 2, invocation("place", 1_u8).signed(signature));
    assert_eq!(
        never_runs(stage.answer(Input::Call(garbled))),
        ErrorCode::OutdatedClient
    );
}
