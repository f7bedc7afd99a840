//! Worlds that begin with fewer than three seats.

use super::*;

/// A cluster of one founder, whose forced configuration may have one seat too.
pub(super) fn one_seat() -> Vec<Scenario> {
    const ALONE: &[Action] = &[List(A), Settle(hosts("a")), TakeImage(A)];
    const JOINER: &[Action] = &[Order(hosts("b")), List(B)];
    let new = |name, opening| Scenario {
        setup: Setup {
            empty_seats: 2,
            ..PLAIN
        },
        hosts: hosts("ab"),
        harms: &[Wipe, LostCopy, Damage, NoticedRollback],
        checks_progress: true,
        ..Scenario::new(name, opening)
    };
    vec![
        Scenario {
            budget: NONE.elections(2).writes(2).harms(1).acceptances(2),
            ..new("one-seat", &[ALONE])
        },
        Scenario {
            budget: NONE.elections(1).changes(1).harms(1).acceptances(1),
            ..new("one-seat-moves", &[ALONE, JOINER])
        },
    ]
}

/// A world that is founded with one seat or two, and is given more.
pub(super) fn growth() -> Vec<Scenario> {
    const ALONE: &[Action] = &[List(A), Settle(hosts("a")), Order(hosts("ab")), List(B)];
    const PAIR: &[Action] = &[Settle(hosts("ab")), TakeImage(A), TakeImage(B)];
    const THIRD: &[Action] = &[Order(hosts("abc")), List(C)];
    let new = |name, empty_seats, opening| Scenario {
        setup: Setup {
            empty_seats,
            ..PLAIN
        },
        hosts: hosts("abc"),
        victims: hosts("abc"),
        checks_progress: true,
        ..Scenario::new(name, opening)
    };
    vec![
        Scenario {
            setup: Setup {
                empty_seats: 2,
                ..SLOW
            },
            budget: NONE.elections(1).changes(1).restarts(1).reboots(1),
            hosts: hosts("ab"),
            ..new("second-seat", 2, &[ALONE])
        },
        Scenario {
            budget: NONE.elections(1).changes(1).harms(1).acceptances(1),
            hosts: hosts("ab"),
            harms: &[Wipe, LostCopy, Damage],
            ..new("second-seat-with-harm", 2, &[ALONE])
        },
        Scenario {
            budget: NONE.elections(1).changes(1).harms(1),
            harms: &[Wipe, Rollback],
            ..new("third-seat", 2, &[ALONE, PAIR, THIRD])
        },
        Scenario {
            budget: NONE.elections(2).reboots(1).changes(1).harms(1),
            hosts: hosts("ab"),
            harms: &[Wipe, Rollback],
            ..new("founding-with-two", 1, &[])
        },
    ]
}

/// A lone founder is put back from an image of any moment, and may then seat another node.
pub(super) fn put_back() -> Vec<Scenario> {
    const ALONE: &[Action] = &[
        List(A),
        Settle(hosts("a")),
        TakeImage(A),
        Order(hosts("ab")),
        List(B),
    ];
    const PARTED: &[Action] = &[
        Settle(hosts("ab")),
        Order(hosts("ad")),
        List(D),
        Harm(A, Rollback),
    ];
    let new = |name, opening| Scenario {
        setup: Setup {
            empty_seats: 2,
            is_put_back: true,
            ..PLAIN
        },
        hosts: hosts("a"),
        victims: hosts("a"),
        harms: &[Rollback],
        ..Scenario::new(name, opening)
    };
    vec![
        Scenario {
            budget: NONE
                .elections(2)
                .writes(1)
                .changes(2)
                .reboots(1)
                .images(1)
                .harms(1),
            ..new("founder-put-back", &[ALONE])
        },
        Scenario {
            budget: NONE.elections(2).writes(1).changes(1).delays(1),
            ..new("two-histories", &[ALONE, PARTED])
        },
    ]
}

/// What is left of the time alone: a learner that has heard nothing since, or a growth that was dropped.
pub(super) fn time_alone() -> Vec<Scenario> {
    const LEARNER: &[Action] = &[
        List(A),
        Settle(hosts("a")),
        TakeImage(A),
        Order(hosts("ad")),
        List(D),
        Write(A),
        Commit(A, Original),
        Send(A, D, 0),
        Order(hosts("ab")),
        List(B),
    ];
    const PUT_BACK: &[Action] = &[Settle(hosts("ab")), Harm(A, Rollback), Hello(D, A)];
    const DROPPED: &[Action] = &[
        List(A),
        Settle(hosts("a")),
        Order(hosts("ab")),
        List(B),
        Send(A, B, 0),
        EnterJoint(A, Aim::Order, Original),
        Send(A, B, 0),
        Harm(A, Wipe),
        List(A),
        AcceptLoss(B, hosts("a")),
    ];
    let new = |name, opening| Scenario {
        setup: Setup {
            empty_seats: 2,
            hears_of_growths: true,
            ..PLAIN
        },
        hosts: hosts("ab"),
        victims: hosts("ab"),
        has_hellos: true,
        ..Scenario::new(name, opening)
    };
    vec![
        Scenario {
            budget: NONE.elections(2).writes(1).changes(1),
            ..new("lone-floor", &[LEARNER, PUT_BACK])
        },
        Scenario {
            budget: NONE.elections(1).changes(1).harms(1).acceptances(1),
            harms: &[Wipe, LostCopy, Damage],
            ..new("lone-floor-with-harm", &[LEARNER])
        },
        Scenario {
            budget: NONE.elections(2).changes(2).reboots(1),
            has_hellos: false,
            has_pre_votes: true,
            ..new("dropped-growth", &[DROPPED])
        },
        // A second accepted loss takes up the growth that the first has dropped.
        Scenario {
            budget: NONE.elections(1).changes(1).acceptances(1),
            has_hellos: false,
            has_pre_votes: true,
            ..new("dropped-growth-twice", &[DROPPED])
        },
    ]
}
