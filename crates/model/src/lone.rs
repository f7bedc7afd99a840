//! A world that had one seat, and whose first voter may be put back to that time.

use reprise_replication::rules;
use reprise_types::membership::{Configuration, Growth};

use crate::flaw::Flaw;
use crate::log::{EPOCHS_PER_ERA, Log, epoch};
use crate::names::Host;
use crate::network::Message;
use crate::state::State;

/// More than the elections of any search in which a founder is put back.
const EPOCHS_PER_LIFE: u8 = 8;

pub(crate) fn is_alone(configuration: &Configuration) -> bool {
    configuration.nodes().count() == 1
}

impl State {
    /// A new life that needs no vote draws its epoch, and here no two draw alike. Elsewhere the epochs that it
    /// would skip make no difference, and a byte has no room for them.
    pub(crate) fn next_epoch(&self, host: Host) -> u8 {
        let life = self[host].life;
        let draws = self.setup.is_put_back
            && is_alone(self.configuration(host))
            && self.is_stand_in(host, life)
            && !self.has(Flaw::LoneEpochRepeats);
        (self.copy(host).epoch + 1).max(u8::from(draws) * life.nonce * EPOCHS_PER_LIFE)
    }

    /// At its start, a lone voter takes a change that it has flushed, and that ends its time alone, for committed.
    pub(crate) fn commit_own_change(&mut self, host: Host) {
        let (life, Some(copy)) = (self[host].life.life(), self[host].copy) else {
            return;
        };
        let (own, log) = (
            copy.committed().configuration(),
            copy.log.to_configuration(),
        );
        let change = log.configuration();
        if is_alone(own)
            && !own.is_joint()
            && own.lives().all(|seat| life.continues(seat))
            && change.outgoing == own.voters
            && !is_alone(change)
            && !self.has(Flaw::OwnChangeUncommitted)
        {
            self.copy_mut(host).commit = log.len();
            self.note_committed(log, log.epoch());
        }
    }

    /// Whether the addressee takes nothing from the sender, which is alone still, or has grown in another way.
    pub(crate) fn refuses(&mut self, message: &Message) -> bool {
        let (ours, theirs) = (self.copy(message.to).committed(), message.known);
        let (own, other) = (ours.configuration(), theirs.configuration());
        let is_outgrown = is_alone(other)
            && rules::has_grown(own)
            && rules::era(epoch(message.epoch)) <= rules::era(own.at.epoch)
            && !self.has(Flaw::LoneVoterHeeded);
        let is_rival =
            Growth::are_rivals(own.growth, other.growth) && !self.has(Flaw::GrowthIgnored);
        let is_refused = is_outgrown || is_rival;
        let is_past = ours.starts_with(theirs) || theirs.starts_with(ours);
        self.history.has_mixed |=
            self.setup.is_put_back && own.growth.is_some() && !is_past && !is_refused;
        is_refused
    }

    /// A floor from a copy that knows of one seat lapses, once another copy has `known` of a growth.
    pub(crate) fn hear_of_growth(&mut self, host: Host, known: Log) {
        let growth = known.configuration().growth;
        let Some(growth) = growth.filter(|_| self.setup.hears_of_growths) else {
            return;
        };
        if rules::is_own_quorum(self.configuration(host), self[host].life.life())
            && !self.has(Flaw::LoneVoterFloorLapses)
        {
            return;
        }
        let (copy, era) = (self.copy_mut(host), growth.era as u8);
        copy.grown_in = copy.grown_in.max(Some(era));
        if copy.floor.epoch() / EPOCHS_PER_ERA <= era {
            copy.floor = copy.floor_before_lone.take().unwrap_or(copy.floor);
        }
    }

    /// Whether a copy that has put the world's growth on disk, and then replays all that is committed, never
    /// goes by one seat on its way, and ends at the last configuration.
    pub(crate) fn is_time_alone_passed_over(&self) -> bool {
        let log = self.history.committed;
        let last = log.configuration();
        if last.growth.is_none() {
            return true;
        }
        let mut own = Configuration {
            growth: last.growth,
            ..Configuration::default()
        };
        let takes_any_growth = self.has(Flaw::DroppedGrowthTaken);
        // No primary that has this log leads an earlier one.
        let led = epoch(log.epoch() * u8::from(!self.has(Flaw::VoidSeatTaken)));
        for next in Vec::from_iter(log.configurations()).into_iter().rev() {
            if rules::supersedes(next, &own, led) || takes_any_growth && next.growth.is_some() {
                own = *next;
            }
            if is_alone(&own) {
                return false;
            }
        }
        own == *last
    }

    /// Whether two logs that have the same epoch at an index are the same up to there.
    pub(crate) fn do_ids_name_entries(&self) -> bool {
        let logs = || self.copies().iter().map(|it| self.copy(it).log);
        let match_up = |a: Log, b: Log| {
            let mut pairs = (1..=a.len().min(b.len())).map(|len| (a.prefix(len), b.prefix(len)));
            pairs.all(|(a, b)| a == b || a.epoch() != b.epoch())
        };
        logs().all(|a| logs().all(|b| match_up(a, b)))
    }
}
