//! An upgrade makes a table's indexes of visible rows in its steps, and no outcome depends on whether it does.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use reprise_store::{Audit, IndexPredicate};
use reprise_types::*;
use reprise_world::World;

use crate::bulk::{index, module, published, reducer, repeat, table, upsert};
use crate::stage::*;

/// `fill` makes 2,000 ships, and `put` writes one. The rule hides those with this cloak.
fn sea(hidden: u8, change: impl Fn(&mut Table)) -> Bytes {
    let columns = [Field::new("id", Type::U16), Field::new("cloak", Type::U8)];
    let mut ship = table("ship", &columns);
    ship.visibility = Visibility::Rule(format!("cloak <> {hidden}"));
    change(&mut ship);
    let reducers = vec![
        reducer("fill", Trigger::Anyone, Vec::new()),
        reducer("put", Trigger::Anyone, columns.into()),
    ];
    let number = "(i32.store16 (i32.const 0) (local.get $i))";
    let bodies = [
        repeat(2000, &format!("{number} {}", upsert(0, 3))),
        // The arguments follow 32 bytes about the call.
        "(call $input (i32.const 0)) (drop (call $upsert (i32.const 0) (i32.const 32) (i32.const 3)))".into(),
    ];
    let tables = vec![ship];
    module(&Schema { tables, reducers }, &[], &[], &bodies)
}

fn predicate(hidden: u8) -> IndexPredicate {
    Arc::new(move |row| row[2] != hidden)
}

fn filled(revision: Revision) -> Stage {
    let mut stage = published(sea(1, |_| ()), revision);
    stage.world.add_partial_index(TableId(0), predicate(1));
    value(stage.ask(invoke("fill", ())));
    stage
}

fn rows_tried_at_the_switch(world: &mut World, hidden: u8) -> usize {
    let tried = Arc::new(AtomicUsize::new(0));
    let (count, predicate) = (tried.clone(), predicate(hidden));
    let counted = move |row: &[u8]| {
        count.fetch_add(1, Ordering::Relaxed);
        predicate(row)
    };
    world.add_partial_index(TableId(0), Arc::new(counted));
    let tried = tried.load(Ordering::Relaxed);
    Audit::new(world.tables().clone()).finish().unwrap();
    tried
}

#[test]
fn every_copy_switches_at_one_step_and_reads_no_rows_then_even_if_it_restarted_on_the_way() {
    let upgrades = [
        (2, sea(2, |_| ())),
        (1, sea(1, |it| it.indexes.push(index(1, false)))),
        (2, sea(2, |it| it.indexes.push(index(1, false)))),
        (1, sea(1, |it| it.columns.push(Field::new("x", Type::U8)))),
    ];
    for (hidden, module) in upgrades {
        // The first is never given an index predicate, as in a replay.
        let mut copies = vec![filled(Revision(5)), filled(Revision(5))];
        (copies.iter_mut()).for_each(|it| it.begin(module.clone(), None));
        for step in 0_u16.. {
            let mut restarted = World::restore(runtime(), copies[1].world.freeze()).unwrap();
            restarted.add_partial_index(TableId(0), predicate(1));
            copies.push(Stage::over(restarted));
            for (place, it) in copies.iter_mut().enumerate() {
                if place > 0 {
                    (it.world).add_upgrade_predicates(|_| vec![(TableId(0), predicate(hidden))]);
                }
                for id in [1, step * 256, 60_000 + step] {
                    value(it.ask(invoke("put", (id, (step % 3) as u8))));
                }
                it.apply([it.step(500)]);
            }
            let hashes = copies[0].world.hashes();
            assert!(copies.iter().all(|it| it.world.hashes() == hashes));
            if copies[0].world.candidate().is_none() {
                break;
            }
            let world = &copies[1].world;
            assert!(
                step == 0 || world.partial_index_bytes() > world.tables().partial_index_bytes()
            );
        }

        assert!(copies.len() > 5, "it took several steps");
        for it in &mut copies[1..] {
            assert_eq!(it.finish(), Ok(()));
            assert_eq!(rows_tried_at_the_switch(&mut it.world, hidden), 0);
        }
    }
}

#[test]
fn under_an_earlier_revision_an_upgrade_takes_as_many_steps_as_it_did() {
    let indexed = sea(1, |it| it.indexes.push(index(1, false)));
    for (module, steps) in [(sea(2, |_| ()), 1), (indexed, 4)] {
        let mut stage = filled(Revision(4));
        stage.begin(module, None);
        for _ in 0..steps {
            assert!(stage.world.candidate().is_some());
            stage.apply([stage.step(500)]);
        }
        assert!(stage.world.candidate().is_none());
    }
}

#[test]
fn the_copies_are_right_after_an_upgrade_that_fails_is_cancelled_or_outlasts_its_revision() {
    let indexed = |unique| sea(2, move |it| it.indexes.push(index(1, unique)));
    let advance = |stage: &mut Stage, hidden: u8| {
        for cloak in [1_u8, 2] {
            stage.apply([stage.step(1)]);
            (stage.world).add_upgrade_predicates(|_| vec![(TableId(0), predicate(hidden))]);
            value(stage.ask(invoke("put", (256 * u16::from(cloak - 1), cloak))));
        }
    };
    let mut stage = filled(Revision(4));

    stage.begin(indexed(true), None);
    advance(&mut stage, 2);
    assert!(stage.finish().is_err_and(|it| it.contains("unique")));
    stage.begin(indexed(false), None);
    advance(&mut stage, 2);
    stage.begin(sea(1, |_| ()), None);
    assert!(stage.finish().is_err_and(|it| it.contains("live module")));
    assert_eq!(
        stage.world.partial_index_bytes(),
        stage.world.tables().partial_index_bytes()
    );
    assert_eq!(rows_tried_at_the_switch(&mut stage.world, 1), 0);

    stage.begin(indexed(false), None);
    advance(&mut stage, 2);
    let (node, revision) = (NodeId(1), Revision(5));
    stage.apply([input::Input::Revise(vec![Pledge { node, revision }])]);
    let restarted = Stage::over(World::restore(runtime(), stage.world.freeze()).unwrap());
    let hashes = [stage, restarted].map(|mut it| {
        advance(&mut it, 2);
        assert_eq!(it.finish(), Ok(()));
        assert_eq!(rows_tried_at_the_switch(&mut it.world, 2), 0);
        (it.world.position(), it.world.hashes())
    });
    assert_eq!(hashes[0], hashes[1]);
}

#[test]
fn the_predicate_is_tried_on_what_a_migration_function_gives() {
    let old = vec![Field::new("id", Type::U16), Field::new("cloak", Type::U8)];
    let new = [&old[..], &[Field::new("x", Type::U8)]].concat();
    let mut ship = table("ship", &new);
    ship.visibility = Visibility::Rule("cloak <> 1".into());
    let parameters = vec![Field::new("ship", Type::Struct(old.clone()))];
    let reducers = vec![Reducer {
        returns: Type::Struct(new),
        ..reducer("convert", Trigger::Migration, parameters)
    }];
    let cloak_the_odd = "(call $input (i32.const 0))
        (i32.store8 (i32.const 34) (i32.and (i32.load8_u (i32.const 33)) (i32.const 1)))
        (call $finish (i32.const 0) (i32.const 32) (i32.const 4))";
    let tables = vec![ship];
    let converting = module(
        &Schema { tables, reducers },
        &[],
        &[],
        &[cloak_the_odd.into()],
    );

    let mut stage = filled(Revision(5));
    let all_bytes = stage.world.partial_index_bytes();
    stage.begin(converting, None);
    stage.apply([stage.step(500)]);
    (stage.world).add_upgrade_predicates(|_| vec![(TableId(0), predicate(1))]);
    for id in [0_u16, 1, 256] {
        value(stage.ask(invoke("put", (id, 1_u8))));
    }

    assert_eq!(stage.finish(), Ok(()));
    assert_eq!(rows_tried_at_the_switch(&mut stage.world, 1), 0);
    assert!((1..all_bytes * 2 / 3).contains(&stage.world.partial_index_bytes()));
}
