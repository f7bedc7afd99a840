//! An upgrade makes a table's indexes of visible rows in its steps, and no outcome depends on whether it does.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use reprise_store::{Audit, Sieve};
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
        format!("(call $input (i32.const 0)) {}", upsert(0, 3)),
    ];
    let tables = vec![ship];
    module(&Schema { tables, reducers }, &[], &[], &bodies)
}

fn sieve(hidden: u8) -> Sieve {
    Arc::new(move |row| row[2] != hidden)
}

fn filled(revision: Revision) -> Stage {
    let mut stage = published(sea(1, |_| ()), revision);
    stage.world.sieve(TableId(0), sieve(1));
    value(stage.ask(invoke("fill", ())));
    stage
}

fn rows_tried_at_the_switch(world: &mut World, hidden: u8) -> usize {
    let tried = Arc::new(AtomicUsize::new(0));
    let (count, sieve) = (tried.clone(), sieve(hidden));
    let counted = move |row: &[u8]| {
        count.fetch_add(1, Ordering::Relaxed);
        sieve(row)
    };
    world.sieve(TableId(0), Arc::new(counted));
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
        // The first is never given a sieve, as in a replay.
        let mut copies = vec![filled(Revision::CORRECTIONS), filled(Revision::CORRECTIONS)];
        (copies.iter_mut()).for_each(|it| it.begin(module.clone(), None));
        for step in 0_u16.. {
            let mut restarted = World::restore(runtime(), copies[1].world.freeze()).unwrap();
            restarted.sieve(TableId(0), sieve(1));
            copies.push(Stage::over(restarted));
            for (place, it) in copies.iter_mut().enumerate() {
                if place > 0 {
                    (it.world).sieve_upgrade(|_| vec![(TableId(0), sieve(hidden))]);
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
            assert!(step == 0 || world.sieved_bytes() > world.tables().sieved_bytes());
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
        let mut stage = filled(Revision::BOXES_AND_SUBQUERIES);
        stage.begin(module, None);
        for _ in 0..steps {
            assert!(stage.world.candidate().is_some());
            stage.apply([stage.step(500)]);
        }
        assert!(stage.world.candidate().is_none());
    }
}
