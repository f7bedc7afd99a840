//! What the worlds of one module share, so that it stays in the cache while they take turns.

use std::sync::Arc;

use reprise_sandbox::{Compilation, METERING_VERSION, Runtime};
use reprise_store::Store;
use reprise_world::World;

use crate::recorder;
use crate::stage::*;

fn published(runtime: &Arc<Runtime>) -> Stage {
    let mut stage = Stage::over(World::new(runtime.clone()));
    value(stage.ask(publish(recorder::module(), None)));
    stage
}

#[test]
fn worlds_that_take_turns_use_one_machine_and_end_as_each_would_alone() {
    let new_runtime = || Runtime::new(Compilation::Serial).unwrap();
    let runtime = new_runtime();
    let mut stages = Vec::from_iter((0..20).map(|_| published(&runtime)));
    stages.push(published(&new_runtime()));

    let sessions = Vec::from_iter(stages.iter_mut().map(|it| it.join(1)));
    for sequence in 1..5 {
        for (number, (stage, &session)) in (0..).zip(stages.iter_mut().zip(&sessions)) {
            value(stage.answer(act(session, sequence, number % 10)));
        }
    }

    let module = runtime.load(&recorder::module(), METERING_VERSION).unwrap();
    assert_eq!(module.spare_machines(), 1);
    assert_eq!(stages[10].world.hashes(), stages[20].world.hashes());
}

#[test]
fn a_world_from_a_snapshot_uses_its_modules_schema() {
    let mut stage = Stage::new();
    let schema = stage.world.tables().schema().clone();
    let mut frozen = stage.world.freeze();
    let mut copy = Store::holding(frozen.tables);
    copy.migrate(Arc::new((*schema).clone())).unwrap();
    frozen.tables = copy.freeze();
    assert!(!Arc::ptr_eq(frozen.tables.schema(), &schema));

    let restored = World::restore(runtime(), frozen).unwrap();

    assert!(Arc::ptr_eq(restored.tables().schema(), &schema));
}
