//! A costly watcher is paced in place of being closed, and keeps no one else waiting.

use std::time::Duration;

use reprise_actor::{
    Effect, GatewayId, LaneId, SampleRequest, SampleRound, Ticket, ToViews, Tuning, ViewEvent,
};
use reprise_query::FeedId;
use reprise_types::Identity;
use reprise_types::protocol::delta::{self, Operation};
use reprise_types::protocol::{HeldRows, RowsHash};

use super::{Heard, Rig, note, shout, ticket};

const LANE: LaneId = LaneId(1);

impl Rig {
    /// Writes a note a tenth of a second later.
    fn write(&mut self, length: usize) -> Vec<Heard> {
        self.now.steady = self.now.steady + Duration::from_millis(100);
        self.log([note(length)]);
        self.catch_up()
    }

    fn tell_views(&mut self, message: ToViews) -> Vec<Heard> {
        self.inbox.push_back(ViewEvent::Local(message));
        self.catch_up()
    }

    pub(super) fn ask_for_round(&mut self) -> Vec<Heard> {
        self.tell_views(ToViews::RoundWritten(LANE, GatewayId(0)))
    }

    /// Has another connection open a view that tries 100,000 comparisons on each long note, and is sent every note once.
    fn watch_wastefully(&mut self, slot: usize) {
        self.watcher = Ticket::new(GatewayId(0), slot, 1);
        let idle = |it| {
            format!(
                "SELECT * FROM note WHERE id < {} AND text LIKE '%y_{slot}'",
                9000 + it
            )
        };
        let view = (0..400)
            .map(idle)
            .chain([format!("SELECT * FROM note WHERE id < 900{slot}")]);
        self.ask_for_view(&Vec::from_iter(view), None);
        assert_eq!(self.catch_up().last(), Some(&Heard::Watching));
    }

    /// Its one watcher has been paced for the long notes that it is sent.
    fn paced() -> Self {
        let mut rig = Self::with_tuned_mischief(Tuning {
            prompt_view_work: Duration::from_nanos(500),
            ..Tuning::default()
        });
        rig.watch("SELECT * FROM note", None);
        let heard = Vec::from_iter((0..2).flat_map(|_| rig.write(1000)));
        assert_eq!(heard[2..], [Heard::LeftLane, Heard::JoinedLane(LANE, 0)]);

        let (catalog_version, feeds) = (rig.catalog.as_ref().unwrap().0, vec![rig.view[0].0]);
        rig.tell_views(ToViews::Release {
            ticket: ticket(),
            catalog_version,
            lane: LaneId::PROMPT,
            feeds,
        });
        rig
    }

    fn in_a_slow_round() -> Self {
        let mut rig = Self::paced();
        rig.slow_rounds = Some(Vec::new());
        assert!(matches!(rig.write(1000)[..], [Heard::Reply(_)]));
        rig
    }

    fn end_slow_rounds(&mut self) {
        let rounds = self.slow_rounds.take().unwrap();
        self.deliver(rounds.into_iter().map(Effect::Run).collect());
    }

    /// Its watcher has been closed. Its id is used again only once its feed has been released.
    fn check_that_the_lane_goes(&mut self) {
        let lane_of_another = |rig: &mut Self, slot| {
            rig.watch_wastefully(slot);
            rig.log(vec![note(1000); 25]);
            rig.catch_up().into_iter().find_map(|it| match it {
                Heard::JoinedLane(lane, _) => Some(lane),
                _ => None,
            })
        };
        self.end_slow_rounds();
        assert_eq!(lane_of_another(self, 1), Some(LaneId(2)));
        self.tell_views(ToViews::Release {
            ticket: ticket(),
            catalog_version: self.catalog.as_ref().unwrap().0,
            lane: LANE,
            feeds: vec![FeedId(0)],
        });
        assert_eq!(lane_of_another(self, 2), Some(LANE));
    }
}

fn hash(operations: &[u8]) -> u64 {
    let mut hash = RowsHash::new(9);
    for operation in delta::operations(operations) {
        let Ok(Operation::Put(row)) = operation else {
            panic!()
        };
        hash.add(row);
    }
    hash.finish()
}

#[test]
fn replies_stay_prompt_while_a_lane_waits_for_its_gateway_and_its_next_round_has_all_since() {
    let mut rig = Rig::paced();
    assert!(matches!(
        rig.write(1000)[..],
        [Heard::Reply(_), Heard::Round(1)]
    ));

    for _ in 0..5 {
        assert!(matches!(rig.write(1000)[..], [Heard::Reply(_)]));
    }
    assert_eq!(rig.ask_for_round(), [Heard::Round(5)]);
}

#[test]
fn a_watcher_who_has_become_cheap_returns_with_the_changes_that_its_lane_had_yet_to_send() {
    let mut rig = Rig::paced();
    (0..3).for_each(|_| drop(rig.write(1)));
    rig.now.steady = rig.now.steady + Duration::from_secs(1);
    assert_eq!(
        rig.ask_for_round(),
        [Heard::LeftLane, Heard::JoinedLane(LaneId::PROMPT, 2)]
    );
    assert!(matches!(rig.write(1)[..], [Heard::ChangesAndReply(_)]));
}

#[test]
fn a_watcher_who_is_too_costly_for_one_batch_gets_that_batch_from_another_lane() {
    let mut rig = Rig::with_mischief();
    for slot in 1..=4 {
        rig.watch_wastefully(slot);
        rig.log(vec![note(1000); 25]);

        let mut heard = rig.catch_up();
        assert!(matches!(
            heard[..2],
            [Heard::LeftLane, Heard::Reply(_) | Heard::ChangesAndReply(_)]
        ));
        if slot <= 3 {
            assert_eq!(
                heard[2..],
                [Heard::JoinedLane(LaneId(slot as u8), 0), Heard::Round(25)]
            );
            rig.log([note(1)]);
            rig.catch_up();
        } else {
            // The last joins a lane that has yet to send a note which this watcher has had.
            heard = rig.tell_views(ToViews::RoundWritten(LaneId(3), GatewayId(0)));
            assert_eq!(heard, [Heard::Round(26), Heard::JoinedLane(LaneId(3), 25)]);
        }
    }
}

/// A gateway that is told of a second move, with the first lane's feeds, panics.
#[test]
fn a_watcher_who_waits_to_leave_and_is_evicted_meanwhile_moves_once() {
    let mut rig = Rig::with_mischief();
    rig.watch_wastefully(1);
    rig.log(vec![note(1000); 25]);
    assert!(rig.catch_up().contains(&Heard::JoinedLane(LANE, 0)));
    rig.release_view();

    // The second is chosen to leave, for a lane that is waiting for its gateway.
    rig.watch_wastefully(2);
    rig.write(1);
    rig.tell_views(ToViews::GatewayFull);
    assert!(!rig.write(1).contains(&Heard::LeftLane));

    rig.log(vec![note(1000); 25]);
    assert!(rig.catch_up().contains(&Heard::LeftLane));
    for lane in [LANE, LaneId(2)] {
        let heard = rig.tell_views(ToViews::RoundWritten(lane, GatewayId(0)));
        assert!(!heard.contains(&Heard::LeftLane));
    }
}

#[test]
fn a_lane_whose_round_does_not_end_is_closed_and_the_world_never_waits_for_it() {
    let mut rig = Rig::in_a_slow_round();
    let mut closings = Vec::new();
    for turn in 0..64 {
        rig.log(vec![shout(); 50]);
        let (heard, world) = (rig.catch_up(), rig.executor.world().unwrap());
        assert!(heard.contains(&Heard::Reply(world.position())), "{turn}");
        closings.extend(heard.contains(&Heard::Closed).then_some(turn));
    }
    assert_eq!(closings, [53], "after 128 MiB");
    rig.check_that_the_lane_goes();
}

#[test]
fn an_upgrade_waits_only_so_long_for_a_lane() {
    for is_in_time in [true, false] {
        let mut rig = Rig::in_a_slow_round();
        let version = |rig: &Rig| rig.catalog.as_ref().unwrap().0;
        let (old, due) = (version(&rig), rig.now.steady + Duration::from_millis(500));
        rig.upgrade();
        assert!(rig.catch_up().contains(&Heard::WakeAt(due)) && version(&rig) == old);

        // The round is hurried first, and no one is closed for that.
        rig.now.steady = due;
        let due = due + Duration::from_secs(4);
        let heard = rig.tell_views(ToViews::RoundWritten(LaneId::PROMPT, GatewayId(0)));
        assert!(heard == [Heard::WakeAt(due)] && version(&rig) == old);

        match is_in_time {
            true => rig.end_slow_rounds(),
            false => rig.now.steady = due,
        }
        let heard = rig.tell_views(ToViews::RoundWritten(LaneId::PROMPT, GatewayId(0)));
        assert!(version(&rig) > old);
        assert_eq!(heard.contains(&Heard::Closed), !is_in_time);
        if !is_in_time {
            rig.check_that_the_lane_goes();
        }
    }
}

#[test]
fn a_gateway_that_is_full_has_its_watchers_paced_however_cheap_they_seem() {
    let mut rig = Rig::with_mischief();
    rig.watch("SELECT * FROM note", None);
    rig.tell_views(ToViews::GatewayFull);

    assert!(rig.write(1).contains(&Heard::LeftLane));
    assert!(rig.write(1).contains(&Heard::Round(1)) && rig.was_paced);
}

#[test]
fn a_view_that_is_restored_in_another_lane_misses_no_event() {
    let mut rig = Rig::paced();
    let from = rig.executor.world().unwrap().position();
    rig.log([shout()]);
    rig.held = Some(HeldRows {
        seed: 9,
        hashes: vec![hash(&[])],
    });
    rig.watch("SELECT * FROM shout", Some(from));

    assert!(
        rig.ask_for_round()
            .contains(&Heard::KeptWithEvents(vec![0]))
    );
    assert_eq!(delta::operations(&rig.view[0].1).count(), 1);
}

#[test]
fn a_view_that_cannot_be_resumed_is_sent_its_events_and_only_the_rows_that_differ() {
    let mut rig = Rig::with_mischief();
    rig.write(1);
    let view =
        ["note WHERE id = 1", "note WHERE id = 2", "shout"].map(|it| format!("SELECT * FROM {it}"));
    rig.ask_for_view(&view, None);
    rig.catch_up();
    let hashes = rig.view.iter().map(|it| hash(&it.1)).collect();
    let from = rig.executor.world().unwrap().position();
    rig.release_view();

    // These notes are more than a history holds.
    rig.log([shout()]);
    for _ in 0..45 {
        rig.log(vec![note(1000); 1000]);
        rig.catch_up();
    }
    rig.held = Some(HeldRows { seed: 9, hashes });
    rig.ask_for_view(&view, Some(from));

    assert_eq!(rig.catch_up(), [Heard::KeptWithEvents(vec![0, 2])]);
    let sent = rig.view.iter().map(|it| delta::operations(&it.1).count());
    assert_eq!(Vec::from_iter(sent), [0, 1, 1]);
}

#[test]
fn a_sample_that_is_too_large_for_its_round_is_stopped_and_the_next_is_taken() {
    let mut rig = Rig::with_mischief();
    (0..200).for_each(|_| drop(rig.write(1)));
    let [large, small] = ["", "LIMIT 1"].map(|it| format!("SELECT * FROM note {it} EVERY 1 S"));
    assert_eq!(rig.watch(&large, None), [Heard::Watching]);
    let ((catalog_version, catalog), viewer) = (rig.catalog.clone().unwrap(), rig.viewer);
    let request = |sql: &str| SampleRequest {
        query: catalog.live(sql, viewer).unwrap(),
        payers: vec![viewer.into()],
        last: None,
        wants_whole: true,
        check: None,
    };

    for (most_rows, is_taken) in [(100, false), (1000, true)] {
        let round = ToViews::Sample(SampleRound {
            gateway: GatewayId(0),
            number: 1,
            catalog_version,
            most_rows,
            requests: vec![request(&large), request(&small)],
        });
        assert_eq!(
            rig.tell_views(round),
            [Heard::Samples(vec![is_taken, true])]
        );
    }
}

#[test]
fn no_sample_is_kept_by_its_hash_since_that_leaves_out_its_order() {
    let mut rig = Rig::with_mischief();
    (1..3).for_each(|length| drop(rig.write(length)));
    rig.watch("SELECT * FROM note ORDER BY id DESC EVERY 1 S", None);
    let hashes = vec![hash(&rig.view[0].1)];
    rig.release_view();

    rig.held = Some(HeldRows { seed: 9, hashes });
    rig.watch("SELECT * FROM note ORDER BY id EVERY 1 S", None);

    assert_eq!(delta::operations(&rig.view[0].1).count(), 2);
}

#[test]
fn a_client_without_hashes_resumes_on_a_node_where_no_one_has_watched_its_table() {
    let mut rig = Rig::with_mischief();
    let from = rig.executor.world().unwrap().position();
    (0..400).for_each(|_| drop(rig.write(1000)));

    let heard = rig.watch("SELECT * FROM note WHERE id = 1", Some(from));
    assert_eq!(heard, [Heard::Resumed]);
    assert_eq!(delta::operations(&rig.view[0].1).count(), 1);
}

/// A client that is restoring its view carries no rows across an upgrade, which may have renamed a column.
#[test]
fn hashes_from_before_an_upgrade_keep_no_rows() {
    let mut rig = Rig::with_mischief();
    let from = rig.executor.world().unwrap().position();
    rig.write(10);
    rig.watch("SELECT * FROM note", None);
    let rows = rig.view[0].1.clone();
    rig.release_view();
    rig.upgrade();
    rig.catch_up();

    let hashes = vec![hash(&rows)];
    rig.held = Some(HeldRows { seed: 9, hashes });
    rig.watch("SELECT * FROM note", Some(from));
    assert_eq!(rig.view[0].1, rows);
}

/// No gateway knows yet who watches such a view, so none would blame its player.
#[test]
fn a_view_that_is_too_costly_for_its_lane_before_it_is_ready_bars_its_player_for_a_while() {
    for (length, expected) in [(1, Heard::Watching), (200, Heard::Throttled)] {
        let mut rig = Rig::with_tuned_mischief(Tuning {
            inline_rows: 0,
            advance_bytes: 100,
            ..Tuning::default()
        });
        rig.log([note(1)]);
        rig.watch("SELECT * FROM note WHERE id = 999", None);
        (rig.viewer, rig.watcher) = (Identity::guest(7), Ticket::new(GatewayId(0), 1, 2));
        rig.ask_to_watch("SELECT * FROM note", 1, None);
        rig.log([note(200)]);
        assert!(rig.catch_up().contains(&Heard::JoinedLane(LANE, 0)));
        let next_round = ToViews::RoundWritten(LANE, GatewayId(0));
        rig.inbox.push_back(ViewEvent::Local(next_round));
        rig.write(length);
        rig.ask_for_round();

        rig.watcher = Ticket::new(GatewayId(0), 2, 3);
        let cheap = "SELECT * FROM note WHERE id = 998";
        assert_eq!(rig.watch(cheap, None), [expected]);
        rig.now.steady = rig.now.steady + Duration::from_secs(10);
        assert_eq!(rig.watch(cheap, None).pop(), Some(Heard::Watching));
    }
}
