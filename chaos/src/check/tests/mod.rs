//! Each check can fail: an honest record passes them all, and each lie told in it is caught.

mod ledger;
mod story;

use witness::{Deed, Ending};

use super::Check;
use crate::record::{Answer, Line, Note, Restored, Role};
use story::{ADA, SECOND, Story, plain, tag};

/// The inside of a story's last note of some shape.
macro_rules! last {
    ($story:ident, $shape:pat => $part:ident) => {
        $story.last(|note| if let $shape = note { Some($part) } else { None })
    };
}

#[track_caller]
fn is_caught(check: Check, lie: impl FnOnce(&mut Story)) {
    let mut story = Story::honest();
    lie(&mut story);
    let report = story.check();
    assert!(report.broken().contains(&check), "{report}");
}

#[test]
fn an_honest_record_tests_every_check_but_the_ledgers_own_and_fails_none() {
    let report = Story::honest().check();
    assert_eq!(
        (report.broken(), report.untested()),
        (
            vec![],
            vec![
                Check::ArgumentsExact,
                Check::FloatsExact,
                Check::GuestsKeptOut
            ]
        ),
        "{report}"
    );
}

#[test]
fn a_reply_while_both_replicas_are_stalled_is_caught() {
    is_caught(Check::DurableFirst, |story| {
        story.faults[..2]
            .iter_mut()
            .for_each(|line| line.at += 100 * SECOND);
    });
}

#[test]
fn a_reply_while_the_primary_is_stalled_and_still_followed_is_caught() {
    is_caught(Check::DurableFirst, |story| {
        story.begin_in_epoch(0, 1);
        story.fault(Note::Outage { node: 0, since: 0 })
    });
}

#[test]
fn a_reply_from_the_last_primary_while_a_stalled_node_stands_for_election_is_fine() {
    let mut story = Story::honest();
    story.begin_in_epoch(1, 0);
    story.fault(Note::Outage { node: 0, since: 0 });
    story
        .faults
        .retain(|line| !matches!(line.note, Note::Outage { node: 1.., .. }));
    assert_eq!(story.check().broken(), []);
}

#[test]
fn a_reply_while_two_voters_of_a_fleets_world_are_paused_is_caught() {
    is_caught(Check::DurableFirst, |story| {
        let span = 0..1000 * SECOND;
        story.fault(Note::Blackout { world: 0, span })
    });
}

#[test]
fn a_reply_while_one_replica_is_stalled_is_fine() {
    let mut story = Story::honest();
    story.fault(Note::Outage { node: 1, since: 0 });
    assert_eq!(story.check().broken(), []);
}

#[test]
fn an_acknowledged_act_that_is_gone_or_a_rewritten_past_is_caught() {
    is_caught(Check::NothingLost, |story| story.deeds.truncate(3));
    is_caught(Check::NothingLost, |story| story.deeds[2].roll += 1);
}

#[test]
fn a_read_of_the_wrong_state_or_an_act_that_no_one_sent_is_caught() {
    is_caught(Check::Serial, |story| story.deeds[3].seen += 1);
    is_caught(Check::Serial, |story| {
        last!(story, Note::Answered { answer: Answer::Failed { failure: Some(it), .. }, .. } => it)
            .message = "0".into();
    });
    is_caught(Check::Serial, |story| {
        let seen = story.model.act(ADA, plain(2));
        story.testify(Deed::ACT, plain(2), seen);
    });
}

#[test]
fn copies_that_differ_at_one_position_are_caught() {
    is_caught(Check::CopiesAgree, |story| {
        last!(story, Note::Status(it) => it).hashes.0 += 1
    });
}

#[test]
fn a_view_that_goes_back_is_caught() {
    is_caught(Check::PositionsRise, |story| {
        last!(story, Note::View(it) => it).position = 1
    });
}

#[test]
fn two_primaries_in_one_epoch_are_caught() {
    is_caught(Check::OnePrimary, |story| {
        last!(story, Note::Status(it) => it).role = Role::Primary
    });
}

#[test]
fn a_row_or_a_counter_left_by_a_failed_act_is_caught() {
    is_caught(Check::NoTrace, |story| {
        story.testify(Deed::ACT, tag(Ending::Error, false, 0), 0)
    });
    is_caught(Check::NoTrace, |story| story.deeds[4].number += 1);
}

#[test]
fn a_second_run_or_a_second_outcome_is_caught() {
    is_caught(Check::RunOnce, |story| {
        story.testify(Deed::ACT, plain(1), 0)
    });
    is_caught(Check::RunOnce, |story| {
        *last!(story, Note::Answered { answer, .. } => answer) = Answer::NeverRuns;
    });
}

#[test]
fn a_wrong_row_in_a_view_or_a_query_is_caught() {
    is_caught(Check::ViewsExact, |story| {
        last!(story, Note::View(it) => it).prints[1].1 += 1
    });
    is_caught(Check::QueriesExact, |story| {
        last!(story, Note::Read(it) => it).print += 1
    });
}

#[test]
fn a_reply_ahead_of_its_view_is_caught() {
    is_caught(Check::ViewBeforeReply, |story| {
        let is_view = |line: &Line| matches!(line.note, Note::View(_));
        let view = story.lines.iter().position(is_view).unwrap();
        story.lines.swap(view, view + 1);
    });
}

#[test]
fn a_stale_answer_from_a_wiped_node_is_caught() {
    is_caught(Check::CatchUpFirst, |story| {
        last!(story, Note::Read(it) => it).position = 2
    });
}

#[test]
fn a_stale_answer_to_a_query_for_the_latest_is_caught() {
    is_caught(Check::FreshReads, |story| {
        let read = last!(story, Note::Read(it) => it);
        (read.local_to, read.position) = (None, 2);
    });
}

#[test]
fn a_refused_act_that_runs_after_all_is_caught() {
    is_caught(Check::RefusedNeverRuns, |story| {
        story.testify(Deed::ACT, plain(0), 0)
    });
}

#[test]
fn acts_that_run_out_of_turn_are_caught() {
    is_caught(Check::SessionOrder, |story| {
        story.note(Note::Sent { tag: plain(2) });
        story.note(Note::Sent { tag: plain(3) });
        story.commit(plain(3));
        story.commit(plain(2));
    });
}

#[test]
fn an_act_placed_before_what_had_been_seen_is_caught() {
    is_caught(Check::RealTime, |story| {
        *last!(story, Note::Welcomed { position, .. } => position) = 2;
    });
}

#[test]
fn a_missing_or_repeated_event_is_caught() {
    is_caught(Check::EventsOnce, |story| {
        last!(story, Note::View(it) => it).echoes.clear()
    });
    is_caught(Check::EventsOnce, |story| {
        last!(story, Note::View(it) => it).echoes.push(plain(1))
    });
}

#[test]
fn an_alarm_that_rings_twice_early_or_never_is_caught() {
    is_caught(Check::Timers, |story| {
        story.testify(Deed::RING, 1, story.deeds[2].seen)
    });
    is_caught(Check::Timers, |story| {
        story.deeds[2].time = story.deeds[2].seen - 1
    });
    is_caught(Check::Timers, |story| story.deeds.truncate(2));
}

#[test]
fn a_player_who_leaves_twice_or_never_is_caught() {
    is_caught(Check::Presence, |story| story.testify(Deed::LEAVE, 0, 0));
    is_caught(Check::Presence, |story| story.deeds.truncate(4));
}

#[test]
fn time_that_goes_back_is_caught() {
    is_caught(Check::TimeAdvances, |story| story.deeds[4].time = 0);
}

#[test]
fn a_restored_world_that_is_not_the_past_is_caught() {
    let lies: [fn(&mut Restored); 7] = [
        |it| it.wanted = Some((it.position, it.hash + 1)),
        |it| it.wanted = Some((it.position + 1, it.hash)),
        |it| it.position -= 1,
        |it| it.opened_at = 2,
        |it| it.prints[0].1 += 1,
        |it| drop(it.deeds.remove(1)),
        |it| drop(it.deeds.pop()),
    ];
    for lie in lies {
        is_caught(Check::Restores, |story| {
            lie(last!(story, Note::Restored(it) => it))
        });
    }
}

#[test]
fn a_gap_in_the_archive_is_caught() {
    is_caught(Check::Restores, |story| {
        story.note(Note::Archived { is_whole: false })
    });
}

#[test]
fn a_revoked_token_that_works_is_caught() {
    is_caught(Check::Revocations, |story| {
        *last!(story, Note::TriedRevoked { was_accepted, .. } => was_accepted) = true
    });
}

#[test]
fn nonsense_a_crash_and_a_wait_in_vain_are_caught() {
    is_caught(Check::Protocol, |story| {
        story.note(Note::Nonsense("500".into()))
    });
    is_caught(Check::NoCrash, |story| {
        story.fault(Note::Ended {
            node: 0,
            complaint: Some("it panicked".into()),
        });
    });
    is_caught(Check::Liveness, |story| {
        *last!(story, Note::Awaited { came, .. } => came) = false
    });
}

#[test]
fn an_answer_that_comes_a_minute_after_the_mending_is_caught() {
    is_caught(Check::Liveness, |story| {
        let (what, since, came) = ("a restore".into(), SECOND, true);
        story.faults.push(Line {
            at: since + 60 * SECOND,
            note: Note::Awaited { what, since, came },
        });
    });
}
