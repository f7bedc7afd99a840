//! The model must pass a true story, and notice each kind of lie.

use reprise_client::Verdict;
use reprise_types::{Data, ErrorCode, Failure, FailureKind, Identity, Moment, Position};

use super::{Model, VEIN_ORE};
use crate::lanternfall::action::Action;
use crate::lanternfall::map::{self, Chunk};
use crate::lanternfall::notes::{Deed, Node, Notes, Rows, Sample, Turn, Visit};
use crate::lanternfall::player::presence::Presence;

const ANN: Visit = Visit(0);
const BOB: Visit = Visit(1);
const TILE: (u32, u32) = (20, 20);
const HERE: Chunk = Chunk(1001);
const VEIN: u64 = 4004;
const GATHER: Action = Action::Gather { vein: VEIN };
const ACCEPT: Action = Action::Accept { offer: 1 };

#[derive(Default)]
struct Story {
    notes: Notes,
    position: Position,
    now: Moment,
}

impl Story {
    /// Ann mines one ore, makes a lantern of it and offers that, while Bob watches.
    fn begin() -> Self {
        let mut story = Self::default();
        story.did(ANN, Action::Enter(Identity(10), TILE), 1_u64);
        story.did(BOB, Action::Enter(Identity(11), TILE), 2_u64);
        story.notes.turns.push(Turn {
            visit: BOB,
            position: story.position,
            at: story.now,
            centre: Some(HERE),
            eye: None,
        });
        story.did(ANN, GATHER, (1_u64, VEIN_ORE - 1, 1_u64));
        story.did(ANN, Action::Craft, 1_u64);
        story.did(ANN, Action::Offer { item: 1, price: 30 }, 1_u64);
        story.did(ANN, Action::Say, ());
        story
    }

    /// Ann's `enter` was sent at once and is answered last, after she has connected at these times.
    /// It ran at position 1.
    fn after_ann_connected_at(millis: &[i64], welcomed_at: Position) -> Self {
        let (mut story, mut presence) = (Self::begin(), Presence::default());
        let early = millis
            .iter()
            .map(|it| presence.connected(Moment(it * 1000), welcomed_at));
        assert_eq!(early.flatten().next(), None);
        let lapse = presence.entered(Moment(0), Position(1));
        story.notes.lapses.extend(lapse.map(|at| (ANN, at)));
        story
    }

    fn tell(&mut self, visit: Visit, action: Action, verdict: impl Fn(Position) -> Verdict) {
        self.position.0 += 1;
        self.notes.deeds.push(Deed {
            visit,
            action,
            due: self.now,
            sent: self.now,
            settled: self.now,
            verdict: verdict(self.position),
            node: Node::default(),
        });
    }

    fn did(&mut self, visit: Visit, action: Action, value: impl Data) {
        self.tell(visit, action, |position| Verdict::Committed {
            position,
            value: value.to_packed().into(),
        });
    }

    fn was_denied(&mut self, visit: Visit, action: Action, message: &str) {
        self.tell(visit, action, |position| Verdict::Failed {
            position,
            failure: Failure {
                kind: FailureKind::Error,
                message: message.to_owned(),
            },
        });
    }

    /// Bob's view of the beginning, after `distort`.
    fn bob_saw(&mut self, distort: impl FnOnce(&mut Sample)) {
        let vein = |id| {
            let ((x, y), mined) = (map::vein_tile(id), u32::from(id == VEIN));
            (
                id,
                Chunk::of((x, y)).0,
                x,
                y,
                VEIN_ORE - mined,
                mined.into(),
            )
        };
        let mut sample = Sample {
            visit: BOB,
            position: self.position,
            at: self.now,
            centre: HERE,
            chats_heard: Some(1),
            rows: Rows {
                guilds: None,
                locations: vec![(1, HERE.0, 20, 20), (2, HERE.0, 20, 20)],
                avatars: vec![(1, ANN.name(), 1), (2, BOB.name(), 0)],
                veins: (HERE.surroundings().flat_map(Chunk::veins).map(vein)).collect(),
                listings: vec![(1, HERE.0, 1, 30)],
                purses: vec![(Identity(11), 1000, 0)],
                items: Vec::new(),
            },
        };
        distort(&mut sample);
        self.notes.samples.push(sample);
    }

    fn wrong_answers(&self) -> u64 {
        Model::replay(&self.notes).findings.count
    }
}

#[test]
fn a_true_story_passes() {
    let mut story = Story::begin();
    story.bob_saw(|_| {});
    story.was_denied(ANN, ACCEPT, "your own offer");
    story.did(BOB, ACCEPT, 1_u64);
    story.was_denied(BOB, ACCEPT, "no such offer");
    assert_eq!(story.wrong_answers(), 0);
}

/// A lapse excuses a player's absence, and no other lie.
fn beginnings() -> [Story; 2] {
    [
        Story::begin(),
        Story::after_ann_connected_at(&[0, 6000], Position(1)),
    ]
}

#[test]
fn each_false_reply_is_caught() {
    let lies: [fn(&mut Story); 7] = [
        |story| story.did(BOB, GATHER, (1_u64, VEIN_ORE - 1, 1_u64)),
        |story| story.was_denied(BOB, GATHER, "the vein is empty"),
        |story| story.did(ANN, Action::Craft, 2_u64),
        |story| story.did(ANN, Action::Offer { item: 1, price: 5 }, 2_u64),
        |story| story.did(BOB, Action::Move((30, 20)), ()),
        |story| {
            story.position.0 -= 1;
            story.did(BOB, Action::Say, ());
        },
        |story| {
            let lost = |_| Verdict::Unknown(ErrorCode::Unknown.because(""));
            story.tell(BOB, Action::Say, lost);
        },
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        for mut story in beginnings() {
            lie(&mut story);
            assert_eq!(story.wrong_answers(), 1, "lie {number}");
        }
    }
}

#[test]
fn each_false_view_is_caught() {
    let lies: [fn(&mut Sample); 8] = [
        |sample| sample.rows.locations[0].2 += 1,
        |sample| sample.rows.locations.truncate(1),
        |sample| sample.rows.avatars[0].2 = 0,
        |sample| sample.rows.veins[0].5 += 1,
        |sample| sample.rows.listings.clear(),
        |sample| sample.rows.purses.push((Identity(10), 1000, 0)),
        |sample| sample.rows.items.push((1, Identity(10), 1, ANN.name())),
        |sample| sample.chats_heard = Some(0),
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        for mut story in beginnings() {
            story.bob_saw(lie);
            assert_eq!(story.wrong_answers(), 1, "lie {number}");
        }
    }
}

#[test]
fn only_a_player_who_lapsed_may_be_missing_from_the_map() {
    for (lapsed, wrong_answers) in [(BOB, 2), (ANN, 0)] {
        let mut story = Story::begin();
        story.notes.lapses.push((lapsed, story.position));
        story.was_denied(ANN, Action::Say, "not in the world");
        story.position.0 += 1;
        story.bob_saw(|sample| {
            sample.rows.locations.remove(0);
            sample.rows.avatars.remove(0);
        });
        assert_eq!(story.wrong_answers(), wrong_answers);
    }
}

#[test]
fn a_player_whose_entrance_is_answered_late_may_be_missing_only_if_they_were_long_without_a_node() {
    let (before_entering, after_entering) = (Position(0), Position(1));
    for (connections, welcomed_at, wrong_answers) in [
        (&[0][..], before_entering, 2),
        (&[0, 4800], after_entering, 2),
        (&[0, 6000], before_entering, 2),
        (&[0, 2000, 4900], after_entering, 0),
    ] {
        let mut story = Story::after_ann_connected_at(connections, welcomed_at);
        story.was_denied(ANN, Action::Say, "not in the world");
        story.bob_saw(|sample| {
            sample.rows.locations.remove(0);
            sample.rows.avatars.remove(0);
        });
        assert_eq!(story.wrong_answers(), wrong_answers, "{connections:?}");
    }
}

#[test]
fn an_offer_may_expire_only_once_it_is_old_enough() {
    for (micros, wrong_answers) in [(9_000_000, 1), (10_000_000, 0)] {
        let mut story = Story::begin();
        story.now = Moment(micros);
        story.was_denied(BOB, ACCEPT, "no such offer");
        assert_eq!(story.wrong_answers(), wrong_answers);
    }
}
