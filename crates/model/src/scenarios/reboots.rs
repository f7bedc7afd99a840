//! A reboot beside an absent voter.

use super::*;

fn new(name: &'static str, opening: &[&[Action]]) -> Scenario {
    Scenario {
        hosts: hosts("abc"),
        victims: hosts("abc"),
        ..Scenario::new(name, opening)
    }
}

/// Two voters take the seat of a third, which keeps its copy and may be back at any moment.
pub(super) fn absences() -> Vec<Scenario> {
    let absent = |name| Scenario {
        droppable: hosts("c"),
        ..new(name, &[CREATED, RUNNING])
    };
    vec![
        Scenario {
            budget: NONE.elections(1).changes(1).reboots(1),
            checks_progress: true,
            ..absent("absent-and-reboot")
        },
        Scenario {
            budget: NONE.elections(1).writes(1).changes(1).harms(1),
            harms: &[Wipe, Rollback],
            ..absent("absent-and-old-disk")
        },
        Scenario {
            budget: NONE.elections(1).changes(2).reboots(1).images(1).harms(1),
            harms: &[Rollback],
            victims: hosts("b"),
            ..absent("absent-and-back")
        },
    ]
}

/// Nodes that stop cleanly, and leave notes.
pub(super) fn notes() -> Vec<Scenario> {
    let running = |name| new(name, &[CREATED, RUNNING]);
    vec![
        Scenario {
            budget: NONE.elections(1).changes(1).notes(1),
            checks_progress: true,
            ..running("clean-reboot")
        },
        Scenario {
            budget: NONE.elections(1).writes(1).notes(1).harms(1),
            harms: &[Wipe, Rollback, LostCopy],
            ..running("note-and-old-disk")
        },
        Scenario {
            budget: NONE.elections(1).changes(1).notes(1).harms(1),
            harms: &[ClonedTwin],
            victims: hosts("b"),
            ..running("note-and-twin")
        },
        Scenario {
            budget: NONE.elections(1).changes(1).notes(2).harms(1),
            harms: &[Rollback],
            hosts: hosts("bc"),
            ..running("two-notes")
        },
        Scenario {
            budget: NONE.elections(1).changes(2).notes(1).harms(1),
            harms: &[Rollback],
            hosts: hosts("b"),
            droppable: hosts("c"),
            ..running("note-and-absence")
        },
    ]
}
