//! A simulated player: arriving, acting on a timetable, watching, and making way for another.
//!
//! The loop is open. Each action is due when chance says, whether or not the last was answered.

mod habits;
pub(super) mod presence;
pub(super) mod skim;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use reprise_client::{Core, Event, RowChange, Verdict, ViewChange};
use reprise_types::{Bytes, Error, ErrorCode, Moment, Position, QueryId, Sequence};

use super::action::Action;
use super::generator::Commons;
use super::map::{Chunk, Tile};
use super::notes::{
    Deed, Disconnection, Node, Notes, Restoration, Rows, Sample, Sighting, Turn, Visit, Welcome,
};
use super::shape::{OWN_TABLES, Shape, Sight, enlistment, view_around};
use crate::swarm::Bot;
use habits::Habits;
use presence::Presence;

/// So that 0.2% of players leave each second.
pub(super) const MEAN_STAY: Duration = Duration::from_secs(500);
/// If only some guests keep their whole view, each is checked that much more often.
const MEAN_SAMPLE_GAP: Duration = Duration::from_secs(20);
/// The wait before a player who was turned away tries again.
const RETRY_GAP: Duration = Duration::from_secs(1);
/// What a client says of the requests that were waiting when it was closed.
const CLOSED: ErrorCode = ErrorCode::SessionExpired;

/// A seat in the world, taken by one guest after another.
pub(super) struct Player {
    commons: Arc<Commons>,
    random: SmallRng,
    home: Chunk,
    stage: Stage,
    due: Option<Moment>,
    guest: Guest,
    /// Whether any of its guests has had a view.
    has_entered: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Arriving,
    Playing,
    /// Waiting for the last calls to settle.
    Leaving,
}

struct Guest {
    visit: Visit,
    habits: Habits,
    leaves_at: Moment,
    presence: Presence,
    /// What each was, when it was due and when it was sent.
    calls: BTreeMap<Sequence, (Action, Moment, Moment)>,
    /// The middle of the view, and of each view that has been asked for since.
    centre: Option<Chunk>,
    next_centres: VecDeque<Tile>,
    /// Their id once they have entered, and their guild once they have enlisted.
    id: Option<u64>,
    guild: Option<u32>,
    chats_heard: Option<u64>,
    /// `None` for a guest who keeps only their own rows.
    sample_at: Option<Moment>,
    node: Node,
    /// The latest update that they have read. Their client may not have been told of it.
    seen: Position,
    /// It has lost its node, and its view has yet to be restored.
    is_adrift: bool,
    /// Whether that is only because another node invited them.
    was_invited: bool,
}

impl Guest {
    fn new(
        commons: &Commons,
        home: Chunk,
        is_checked: bool,
        arrival: Moment,
        random: &mut SmallRng,
    ) -> Self {
        Self {
            visit: commons.new_visit(),
            habits: Habits::new(home, arrival, random),
            leaves_at: arrival + draw_gap(MEAN_STAY, random),
            presence: Presence::default(),
            calls: BTreeMap::new(),
            centre: None,
            next_centres: VecDeque::new(),
            id: None,
            guild: None,
            chats_heard: Some(0),
            sample_at: is_checked.then(|| arrival + draw_sample_gap(commons, random)),
            node: Node::default(),
            seen: Position::default(),
            is_adrift: false,
            was_invited: false,
        }
    }

    /// A box moves when its player walks into another chunk, just as the nine chunks do.
    fn watch(&mut self, tile: Tile, shape: Shape, core: &mut Core) {
        let (centre, asked) = (Chunk::of(tile), self.next_centres.back().copied());
        if asked.map(Chunk::of).or(self.centre) != Some(centre) {
            self.next_centres.push_back(tile);
            let sight = (shape == Shape::Boxes).then(|| Sight::around(tile, self.visit));
            let mut view = view_around(centre, sight.as_ref());
            view.extend(
                self.id
                    .zip(self.guild)
                    .into_iter()
                    .flat_map(|(id, guild)| shape.guild_view(id, guild)),
            );
            core.change_view(ViewChange::Replace(view));
        }
    }

    /// Someone who may have been taken off the map makes way for a newcomer.
    fn note_lapse(&mut self, lapse: Option<Position>, notes: &mut Notes, now: Moment) {
        if let Some(position) = lapse {
            notes.lapses.push((self.visit, position));
            self.leaves_at = now;
        }
    }

    fn sight(&mut self, position: Position, notes: &mut Notes, at: Moment) {
        let visit = self.visit;
        self.seen = position;
        if visit.is_timed() {
            notes.sightings.push(Sighting {
                visit,
                position,
                at,
            });
        }
    }

    fn turn(&self, position: Position, centre: Option<Chunk>, at: Moment) -> Turn {
        Turn {
            visit: self.visit,
            position,
            at,
            centre,
            eye: None,
        }
    }
}

impl Player {
    /// Every guest in a seat that `is_checked` keeps their whole view.
    pub(super) fn new(
        commons: Arc<Commons>,
        seat: u32,
        is_checked: bool,
        arrival: Moment,
        seed: u64,
    ) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let home = commons.map.home(seat, &mut random);
        Self {
            guest: Guest::new(&commons, home, is_checked, arrival, &mut random),
            commons,
            random,
            home,
            stage: Stage::Arriving,
            due: Some(arrival),
            has_entered: false,
        }
    }

    fn call(&mut self, action: Action, due: Moment, core: &mut Core, now: Moment) {
        let mut invocation = action.invocation(self.guest.visit);
        if let (Action::Gather { .. }, Some(reducer)) = (action, self.commons.dials.gather()) {
            invocation.reducer = reducer.to_owned();
        }
        let call = core.call(invocation, None);
        self.guest.calls.insert(call, (action, due, now));
    }

    fn settled(&mut self, deed: &Deed, core: &mut Core, notes: &mut Notes) {
        match (deed.action, deed.verdict.position()) {
            (Action::Enter(..), Some(position)) if deed.is_committed() => {
                let lapse = self.guest.presence.entered(deed.sent, position);
                self.guest.note_lapse(lapse, notes, deed.settled);
            }
            (_, Some(position)) => self.guest.presence.ran(deed.sent, position),
            (_, None) => {}
        }

        if deed.is_answered() {
            self.commons.dials.count_answer();
        }
        let (market, shape) = (&self.commons.market, self.commons.map.size.shape);
        let is_gone = deed.is_committed() || deed.denial() == Some("no such offer");
        match (deed.action, &deed.verdict) {
            (Action::Enter(..), Verdict::Committed { .. }) if shape.has_guilds() => {
                (self.guest.id, self.due) = (deed.verdict.value(), Some(deed.settled));
            }
            (Action::Enter(..) | Action::Enlist { .. }, Verdict::Committed { .. }) => {
                if let Action::Enlist { guild, .. } = deed.action {
                    self.guest.guild = Some(guild);
                }
                self.guest.watch(self.guest.habits.tile(), shape, core);
                self.stage = Stage::Playing;
                self.due =
                    Some(deed.settled + draw_gap(self.commons.dials.mean_gap(), &mut self.random));
            }
            (Action::Enter(..) | Action::Enlist { .. }, _) => {
                self.due = Some(deed.settled + RETRY_GAP)
            }
            (Action::Move(tile), Verdict::Committed { .. }) => {
                self.guest.habits.reached(tile);
                self.guest.watch(tile, shape, core);
            }
            (Action::Move(_), _) => self.guest.habits.stumbled(deed.sent, deed.settled),
            (Action::Offer { .. }, verdict) => {
                verdict.value().into_iter().for_each(|it| market.add(it))
            }
            (Action::Accept { offer } | Action::Cancel { offer }, _) if is_gone => {
                market.remove(offer)
            }
            _ => {}
        }
        if self.stage == Stage::Leaving && self.is_settled() {
            core.close();
        }
    }

    fn updated(&mut self, core: &Core, notes: &mut Notes, at: Moment) {
        let (guest, position) = (&mut self.guest, core.position());
        let visit = guest.visit;
        for (_, change) in core.cache().changes() {
            notes.rows_seen += 1;
            if let (RowChange::Event(_), Some(heard)) = (change, &mut guest.chats_heard) {
                *heard += 1;
            }
        }
        guest.sight(position, notes, at);

        // While a change of view is out, this update may be the one that makes it.
        let is_due = guest.sample_at.is_some_and(|due| due <= at) && guest.next_centres.is_empty();
        if let Some(centre) = guest.centre.filter(|_| is_due) {
            guest.sample_at = Some(at + draw_sample_gap(&self.commons, &mut self.random));
            match Rows::read(core.cache(), self.commons.map.size.shape) {
                Ok(rows) => notes.samples.push(Sample {
                    visit,
                    position,
                    at,
                    centre,
                    chats_heard: guest.chats_heard,
                    rows,
                }),
                Err(error) => notes.faults.push(format!("a row is unreadable: {error}")),
            }
        }
    }

    /// A change that is refused for now is asked for again after the next step.
    fn view_changed(&mut self, result: Result<Position, Error>, notes: &mut Notes, now: Moment) {
        let guest = &mut self.guest;
        let tile = guest.next_centres.pop_front();
        let centre = tile.map(Chunk::of);
        match result {
            Ok(position) => {
                if std::mem::replace(&mut guest.centre, centre).is_none() {
                    self.commons.present.fetch_add(1, Ordering::Relaxed);
                    if !std::mem::replace(&mut self.has_entered, true) {
                        self.commons.entered.fetch_add(1, Ordering::Relaxed);
                    }
                }
                notes.turns.push(Turn {
                    eye: tile.filter(|_| self.commons.map.size.shape == Shape::Boxes),
                    ..guest.turn(position, centre, now)
                });
            }
            Err(error) if error.code.is_transient() || error.code == CLOSED => {}
            Err(error) => notes.faults.push(format!("a view was refused: {error}")),
        }
    }

    fn closed(&mut self, error: Option<Error>, core: &Core, notes: &mut Notes, now: Moment) {
        let position = core.position().max(self.guest.seen);
        notes.turns.push(self.guest.turn(position, None, now));
        if self.guest.centre.is_some() {
            self.commons.present.fetch_sub(1, Ordering::Relaxed);
        }

        let arrival = now + error.as_ref().map_or(Duration::ZERO, |_| RETRY_GAP);
        (notes.faults).extend(error.map(|error| format!("a client stopped: {error}")));
        let is_checked = self.guest.sample_at.is_some();
        self.guest = Guest::new(
            &self.commons,
            self.home,
            is_checked,
            arrival,
            &mut self.random,
        );
        self.stage = Stage::Arriving;
        self.due = Some(arrival);
    }
}

impl Bot for Player {
    type Notes = Notes;

    fn due(&self) -> Option<Moment> {
        self.due
    }

    fn join(&mut self, now: Moment) -> Core {
        self.due = None;
        Core::new(
            self.commons.directions.newcomer(),
            self.random.random(),
            now,
        )
    }

    fn act(&mut self, core: &mut Core, now: Moment) {
        let Some(due) = self.due.take() else { return };
        if self.stage == Stage::Arriving {
            let identity = core.identity().expect("the player was welcomed");
            let entrance = match self.guest.id {
                None => Action::Enter(identity, self.guest.habits.tile()),
                Some(_) => enlistment(self.commons.map.size.players, &mut self.random),
            };
            self.call(entrance, due, core, now);
        } else if due < self.guest.leaves_at {
            let (market, random) = (&self.commons.market, &mut self.random);
            let action = (self.commons.map.size.shape.donation(random))
                .unwrap_or_else(|| self.guest.habits.choose(core.cache(), market, due, random));
            let dials = &self.commons.dials;
            self.due = Some(dials.next_due(due, draw_gap(dials.mean_gap(), random)));
            self.call(action, due, core, now);
        } else if self.is_settled() {
            core.close();
        } else {
            self.stage = Stage::Leaving;
        }
    }

    /// A frame that cannot be read is left for the client to complain of.
    fn screen(&self, frame: &[u8]) -> Bytes {
        let skimmed = (self.guest.sample_at.is_none()).then(|| skim::skim(frame, is_needed).ok());
        skimmed
            .flatten()
            .unwrap_or_else(|| Bytes::copy_from_slice(frame))
    }

    /// A client that waits for nothing, and would keep nothing of a frame, need not hear of it.
    fn absorb(&mut self, frame: &[u8], notes: &mut Notes) -> bool {
        let guest = &mut self.guest;
        let has_view = guest.centre.is_some() && guest.next_centres.is_empty() && !guest.is_adrift;
        if guest.sample_at.is_some() || !has_view || !guest.calls.is_empty() {
            return false;
        }
        let Some(position) = skim::only_position(frame, is_needed) else {
            return false;
        };
        guest.sight(position, notes, crate::clock::now());
        true
    }

    fn naps(&self) -> bool {
        // A small world's thread is seldom busy, and a nap would only wake it once more.
        self.commons.check_one_in > 1 && self.commons.map.size.players >= 200
    }

    fn observe(&mut self, event: Event, core: &mut Core, notes: &mut Notes, now: Moment) {
        match event {
            Event::Connected { url, .. } => {
                self.guest.node = Node::at(&url);
                let visit = self.guest.visit;
                notes.welcomes.push(Welcome { visit, at: now });
                // A guest who has not entered has no view, and so stands where the welcome said.
                let lapse = self.guest.presence.connected(now, core.position());
                self.guest.note_lapse(lapse, notes, now);
                if self.stage == Stage::Arriving && self.is_settled() {
                    self.due = Some(now);
                }
            }
            Event::Settled { call, verdict } => {
                let (action, due, sent) = self.guest.calls.remove(&call).expect("it was made");
                let deed = Deed {
                    visit: self.guest.visit,
                    action,
                    due,
                    sent,
                    settled: now,
                    verdict,
                    node: self.guest.node,
                };
                self.settled(&deed, core, notes);
                notes.deeds.push(deed);
            }
            Event::Updated { missed_events, .. } => {
                self.guest.chats_heard.take_if(|_| missed_events);
                if std::mem::take(&mut self.guest.is_adrift) || missed_events {
                    notes.restorations.push(Restoration {
                        visit: self.guest.visit,
                        at: now,
                        is_reload: missed_events,
                        was_invited: self.guest.was_invited,
                    });
                }
                self.updated(core, notes, now);
            }
            Event::ViewChanged { result, .. } => self.view_changed(result, notes, now),
            Event::ViewLost(error) | Event::QueryLost { error, .. } => {
                notes.faults.push(format!("a view was lost: {error}"))
            }
            Event::Disconnected(reason) => {
                self.guest.was_invited =
                    !self.guest.is_adrift && reason.message.starts_with("moving to");
                self.guest.is_adrift = self.guest.centre.is_some();
                notes.disconnections.push(Disconnection {
                    visit: self.guest.visit,
                    at: now,
                    reason,
                });
            }
            Event::Closed(error) => self.closed(error, core, notes, now),
            Event::Waiting { reason, .. } => notes.waits.push(reason),
            Event::Rows { .. } => {}
        }
    }

    fn is_settled(&self) -> bool {
        self.guest.calls.is_empty()
    }
}

/// Whether a query is of the player's own rows that their [`Habits`] look at.
fn is_needed(query: QueryId) -> bool {
    matches!(OWN_TABLES.get(query.0 as usize), Some(&("item" | "offer")))
}

/// The gap between two events that come at random.
fn draw_gap(mean: Duration, random: &mut impl Rng) -> Duration {
    mean.mul_f64(random.sample(Exp1))
}

fn draw_sample_gap(commons: &Commons, random: &mut impl Rng) -> Duration {
    draw_gap(MEAN_SAMPLE_GAP / commons.check_one_in, random)
}
