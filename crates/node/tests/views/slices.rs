//! A large view is opened and closed in slices, and is still one swap to its client.

use std::time::Duration;

use reprise_actor::{ToViews, Tuning, ViewEvent};
use reprise_query::FeedId;
use reprise_sandbox::METERING_VERSION;
use reprise_types::input::{Action, Input};
use reprise_types::{Bytes, Identity, Position};

use super::{EVERY_WORLD, Heard, Rig, note, reading_inline};

/// Different queries with long lists, each of which has the first thousand notes.
fn long_lists(count: usize) -> Vec<String> {
    let ids = Vec::from_iter((1..=1000).map(|it| it.to_string())).join(",");
    let sql = |n| format!("SELECT * FROM note WHERE id IN ({ids},{})", 2000 + n);
    (0..count).map(sql).collect()
}

impl Rig {
    fn position(&self) -> Position {
        self.executor.world().unwrap().position()
    }

    pub(super) fn upgrade(&mut self) {
        // The same rules, with an empty custom section.
        let mut module = reprise_builder::bundled_module("mischief").unwrap();
        module.extend([0, 2, 1, b'x']);
        self.log([Action::Publish {
            module: module.into(),
            metering: METERING_VERSION,
            ceiling_us: None,
            destroy: Vec::new(),
        }]);
        let (upgrade, node) = (self.position(), self.process.config.node);
        self.log_inputs(vec![Input::Compiled { upgrade, node }]);
        let budget_us = 1_000_000;
        (0..5).for_each(|_| self.log_inputs(vec![Input::Upgrade { upgrade, budget_us }]));
    }

    pub(super) fn release_view(&mut self) {
        self.inbox.push_back(ViewEvent::Local(ToViews::Release {
            ticket: self.watcher,
            catalog_version: self.catalog.as_ref().unwrap().0,
            lane: Default::default(),
            feeds: self.view.drain(..).map(|it| it.0).collect(),
        }));
    }

    /// The feeds that a new note is in, once the view actor is idle.
    fn followed(&mut self) -> Vec<FeedId> {
        self.catch_up();
        self.log([note(1)]);
        self.catch_up();
        let changes = &self.advance.as_ref().unwrap().changes;
        changes.iter().map(|it| it.0).collect()
    }

    /// Takes turns only until the view is answered, and never reads too fast.
    fn open_at_once(&mut self, queries: &[String]) -> Option<Vec<(FeedId, Bytes)>> {
        self.now.steady = self.now.steady + Duration::from_secs(10);
        self.ask_for_view(queries, None);
        while self.heard.is_empty() {
            assert!(self.take_turn());
        }
        (self.heard.pop() == Some(Heard::Watching)).then(|| std::mem::take(&mut self.view))
    }

    fn release_all(&mut self, views: impl IntoIterator<Item = Vec<(FeedId, Bytes)>>) {
        for view in views {
            self.view = view;
            self.release_view();
        }
    }

    /// Writes a note after each turn, until the view is answered. Returns how many passed it.
    fn write_while_opening(&mut self) -> (usize, Heard) {
        let is_answer = |it: &Heard| !matches!(it, Heard::Reply(_) | Heard::ChangesAndReply(_));
        loop {
            if let Some(place) = self.heard.iter().position(is_answer) {
                return (place, self.heard.drain(..).nth(place).unwrap());
            }
            self.log([note(1)]);
            (0..2).for_each(|_| _ = self.take_turn());
        }
    }
}

#[test]
fn changes_pass_while_a_large_view_is_opened_and_all_its_queries_begin_at_one_position() {
    for is_resumed in [false, true] {
        let mut rig = Rig::with_tuned_mischief(reading_inline(100_000));
        rig.watch("SELECT * FROM note WHERE id = 0", None);
        let from = is_resumed.then(|| rig.position());

        rig.ask_for_view(&long_lists(60), from);
        let (passed, answer) = rig.write_while_opening();

        assert!(passed >= 5, "{passed}");
        assert_eq!(answer == Heard::Resumed, is_resumed);
        let (view, last) = (rig.view.clone(), rig.advance.clone().unwrap());
        assert!(view.len() == 60 && view.iter().all(|it| it.1 == view[0].1));
        let one_note = last.changes.get(view[0].0).unwrap().len();
        assert_eq!(view[0].1.len(), passed * one_note);

        rig.release_view();
        assert_eq!(rig.followed(), []);
    }
}

#[test]
fn changes_pass_while_one_is_closed() {
    let mut rig = Rig::with_mischief();
    rig.ask_for_view(&long_lists(60), None);
    rig.catch_up();
    assert_eq!(rig.followed().len(), 60);

    rig.release_view();
    rig.log([note(1)]);
    rig.catch_up();

    let left = rig.advance.as_ref().unwrap().changes.iter().count();
    assert!((30..60).contains(&left), "{left}");
    assert_eq!(rig.followed(), []);
}

/// A guest asks for a large view, in which these queries find too much. Also says whether they may then read.
fn spoil(places: std::ops::Range<usize>) -> (Option<Heard>, bool) {
    let mut rig = Rig::with_mischief();
    rig.log((0..1100).map(|_| note(1)));
    rig.viewer = Identity::guest(7);
    rig.watch("SELECT * FROM note WHERE id = 0", None);
    let sql = |place| match places.contains(&place) {
        true => format!("id IN (SELECT id FROM note WHERE id < {})", 2000 + place),
        false => format!("id = {}", 2000 + place),
    };
    let view = (0..1000).map(|it| format!("SELECT * FROM note WHERE {}", sql(it)));
    rig.ask_for_view(&Vec::from_iter(view), None);

    let mut heard = rig.catch_up();
    assert_eq!(
        rig.watch("SELECT * FROM note WHERE id = 0", None),
        [Heard::Watching]
    );
    (heard.pop(), heard.contains(&Heard::LeftLane))
}

#[test]
fn a_query_that_the_rows_spoil_is_named_as_in_a_small_view() {
    assert_eq!(spoil(7..8).0, Some(Heard::Spoilt(7)));
}

/// Only beginning them shows that they are too costly, so the change of lane says that they were begun.
#[test]
fn in_a_quiet_world_its_subqueries_are_not_all_left_for_the_next_change_to_begin() {
    assert_eq!(spoil(7..600), (Some(Heard::Spoilt(7)), true));
}

/// Part of what is left of N30.
#[test]
#[should_panic = "the change waits"]
fn changes_pass_while_many_views_that_end_together_are_closed() {
    let mut rig = Rig::with_mischief();
    let mut views = Vec::new();
    for queries in long_lists(60).chunks(5) {
        rig.ask_for_view(queries, None);
        rig.catch_up();
        views.push(std::mem::take(&mut rig.view));
    }

    for view in views {
        rig.view = view;
        rig.release_view();
    }
    rig.log([note(1)]);
    rig.catch_up();

    assert!(!rig.advance.unwrap().changes.is_empty(), "the change waits");
}

#[test]
fn a_small_view_does_not_wait_for_a_large_one() {
    let mut rig = Rig::with_mischief();
    rig.ask_for_view(&long_lists(60), None);
    rig.ask_to_watch("SELECT * FROM note", 1, None);

    assert_eq!(rig.catch_up(), [Heard::Watching, Heard::Watching]);
    assert_eq!(rig.view.len(), 60);
}

#[test]
fn a_resume_that_waits_for_its_round_leaves_nothing_behind() {
    let mut rig = Rig::with_mischief();
    rig.watch("SELECT * FROM note WHERE id = 0", None);
    rig.ask_for_view(&long_lists(2), Some(rig.position()));
    assert_eq!(rig.catch_up(), [Heard::Resumed]);
    assert_eq!(rig.followed().len(), 2);

    rig.release_view();
    assert_eq!(rig.followed(), []);
}

#[test]
fn one_that_is_too_costly_to_follow_while_it_is_opened_is_opened_in_another_lane() {
    let mut rig = Rig::with_tuned_mischief(Tuning {
        advance_bytes: 100,
        ..Tuning::default()
    });
    rig.viewer = Identity::guest(7);
    rig.watch("SELECT * FROM note WHERE id = 0", None);
    rig.ask_for_view(&long_lists(60), None);
    (0..4).for_each(|_| _ = rig.take_turn());
    rig.log([note(200)]);

    assert!(rig.catch_up().contains(&Heard::LeftLane));
    assert_eq!(rig.ask_for_round(), [Heard::Watching]);
    assert_eq!(rig.followed(), []);
}

#[test]
fn an_upgrade_drops_one_that_is_half_open_for_its_gateway_to_ask_again() {
    let mut rig = Rig::with_mischief();
    rig.watch("SELECT * FROM note WHERE id = 0", None);
    let catalog_version = rig.catalog.as_ref().unwrap().0;
    rig.ask_for_view(&long_lists(60), None);
    (0..3).for_each(|_| _ = rig.take_turn());

    rig.upgrade();
    let heard = rig.catch_up();

    assert!(rig.catalog.as_ref().unwrap().0 > catalog_version);
    assert!(!heard.contains(&Heard::Watching));
    assert_eq!(rig.followed(), []);
}

/// These are too small for slices, so only laps let the change by.
#[test]
fn a_flood_of_smaller_views_does_not_keep_the_worlds_changes_waiting() {
    let mut rig = Rig::watching(10_000);
    (0..100).for_each(|_| rig.ask_to_watch(EVERY_WORLD, 250, None));
    let changes = Heard::ChangesAndReply(rig.create_world());

    let heard = rig.catch_up();

    assert_eq!(heard.len(), 101);
    assert_eq!(heard.iter().position(|it| *it == changes), Some(2));
}

#[test]
fn a_large_view_waits_for_those_that_ended_before_it_and_not_for_those_that_end_later() {
    let mut rig = Rig::with_mischief();
    let (lists, mut views) = (long_lists(500), Vec::new());
    for queries in lists[20..].chunks(60) {
        rig.ask_for_view(queries, None);
        rig.catch_up();
        views.push(std::mem::take(&mut rig.view));
    }

    for (place, view) in views.into_iter().enumerate() {
        rig.view = view;
        rig.release_view();
        if place == 0 {
            rig.ask_for_view(&lists[..20], None);
        }
    }
    while rig.heard.is_empty() {
        assert!(rig.take_turn());
    }
    rig.log([note(1)]);
    rig.catch_up();

    let followed = rig.advance.as_ref().unwrap().changes.iter().count();
    assert!(followed > 20, "it waited for them all");
    assert_eq!(rig.followed().len(), 20);
}

/// These are too costly to begin all at once, which shows when that is done.
#[test]
fn in_a_quiet_world_the_subqueries_of_smaller_views_are_not_left_for_the_next_change_either() {
    let mut rig = Rig::with_mischief();
    rig.log((0..1000).map(|_| note(1)));
    let sql = |n| format!("SELECT * FROM note WHERE id IN (SELECT id FROM note WHERE id < {n})");
    for queries in Vec::from_iter((2000..3000).map(sql)).chunks(20) {
        rig.ask_for_view(queries, None);
        assert_eq!(rig.catch_up().last(), Some(&Heard::Watching));
    }

    rig.log([note(1)]);
    rig.catch_up();

    let advance = rig.advance.unwrap();
    assert!(advance.changes.overrun().is_empty(), "the change waits");
}

#[test]
fn views_that_a_guest_ends_fast_count_as_their_memory_until_closed_and_no_longer() {
    let mut rig = Rig::with_mischief();
    rig.viewer = Identity::guest(7);
    let lists = long_lists(1200);
    let fill = |rig: &mut Rig, lists: &[String], size| {
        Vec::from_iter(lists.chunks(size).map_while(|it| rig.open_at_once(it)))
    };
    let singles = fill(&mut rig, &lists, 1);
    let room = singles.len();
    assert!((80..600).contains(&room), "{room}");
    rig.release_all(singles);

    // Each round begins while the last one's views are being closed, and has other queries.
    for round in 0..6 {
        let views = fill(&mut rig, &lists[round % 2 * 600..], 40);
        assert_eq!(views.len(), room / 40, "{round}");
        rig.release_all(views);
    }

    // A small one waits for no closing, and a change comes just behind it.
    let mut views = Vec::new();
    for list in lists[..600].chunks(1) {
        views.extend(rig.open_at_once(list));
        rig.log([note(1)]);
        while rig.heard.is_empty() {
            assert!(rig.take_turn());
        }
        rig.heard.clear();
        let followed = rig.advance.as_ref().unwrap().changes.iter().count();
        assert!(followed <= room, "{followed} of {room}");
    }
    assert_eq!(views.len(), room);

    rig.release_all(views);
    assert_eq!(rig.followed(), []);
    assert_eq!(fill(&mut rig, &lists, 1).len(), room);
}
