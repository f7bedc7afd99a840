//! What is under way when a module is replaced: jobs that are part way through a table, and the upgrade reducer's events.

use std::time::Duration;

use reprise_builder::bundled_module;
use reprise_types::input::Action;
use reprise_types::upgrade::Stage as Progress;
use reprise_types::{Bytes, Position, Revision};
use reprise_world::limits::JOB_LOOK_INTERVAL;

use crate::bulk::published;
use crate::stage::*;

const BEFORE: Revision = Revision(8);

fn module(name: &str) -> Bytes {
    bundled_module(name).unwrap().into()
}

fn paid(stage: &Stage) -> Vec<u8> {
    let rows = stage.rows::<(u8, u8)>(stage.world.tables().schema().table_id("paid").unwrap());
    rows.into_iter().map(|(_, hero)| hero).collect()
}

/// A job has paid the first of three heroes.
fn paying(revision: Revision) -> Stage {
    let mut stage = published(module("treasury-1"), revision);
    value(stage.ask(invoke("begin", ())));
    stage.wait(Duration::ZERO);
    assert_eq!(paid(&stage), [0]);
    stage
}

fn paid_at_switch(next: &str, dropped: &[&str], revision: Revision) -> Vec<u8> {
    let mut stage = paying(revision);
    let mut action = publish(module(next), None);
    if let Action::Publish { destroy, .. } = &mut action {
        *destroy = dropped.iter().map(|&it| it.into()).collect();
    }
    value(stage.ask(action));
    while stage.world.candidate().is_some() {
        if let Progress::Waiting { .. } = stage.world.upgrade().unwrap().stage {
            stage.wait(JOB_LOOK_INTERVAL);
        }
        stage.apply([stage.step(1000)]);
    }
    let upgrade = stage.world.upgrade();
    assert!(stage.world.switched_at().is_some(), "{upgrade:?}");
    paid(&stage)
}

#[test]
fn an_upgrade_waits_for_a_job_that_is_part_way_through_a_table_which_it_drops() {
    let paid = |revision| paid_at_switch("treasury-3", &["purse"], revision);
    assert_eq!(paid(Revision::NEWEST), [0, 1, 2]);
    assert_eq!(paid(BEFORE), [0]);
}

#[test]
fn an_upgrade_waits_for_a_job_in_a_table_whose_name_it_gives_to_another() {
    let paid = |revision| paid_at_switch("treasury-4", &[], revision);
    assert_eq!(paid(Revision::NEWEST), [0, 1, 2]);
    assert_eq!(paid(BEFORE), [0]);
}

#[test]
fn a_job_does_not_take_its_cursor_to_another_table_while_the_first_stays() {
    let mut stage = paying(Revision::NEWEST);

    stage.upgrade(module("treasury-2"), None).unwrap();
    stage.wait(SECOND);

    assert_eq!(paid(&stage), [0]);
    assert_eq!(stage.world.failed_timers().count(), 1);
}

#[test]
fn an_upgrade_reducers_events_take_a_position_after_the_switch_unless_a_replay_halts_there() {
    let positions_after = |revision, halts: bool| {
        let mut stage = published(module("orchard-2"), revision);
        stage.begin(module("orchard-4"), None);
        while stage.world.candidate().is_some() {
            if halts {
                (stage.world).halt_at(Position(stage.world.position().0 + 1));
            }
            stage.apply([stage.step(1000)]);
        }
        stage.world.position().0 - stage.world.switched_at().unwrap().0
    };

    assert_eq!(positions_after(Revision::NEWEST, false), 1);
    assert_eq!(positions_after(Revision::NEWEST, true), 0);
    assert_eq!(positions_after(BEFORE, false), 0);
}
