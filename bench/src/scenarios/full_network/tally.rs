//! What the players have written down, and the figures of any stretch of it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reprise_harness::{HostTraffic, Traffic};
use reprise_types::Moment;

use crate::clock::{self, Window};
use crate::latency::Latencies;
use crate::report::{Report, Row};
use crate::scenarios::other_clients::notes::{Kind, Notes, unix_ms};

/// The numbers of a world, and of a player in it.
pub(super) type Account = (u32, u32);

const SECOND: Duration = Duration::from_secs(1);

pub(super) struct Call {
    pub(super) due: Moment,
    /// `None` if it was refused.
    pub(super) answered_at: Option<Moment>,
}

#[derive(Default)]
pub(super) struct Tally {
    pub(super) calls: Vec<Call>,
    /// When each call was seen by each of the others in its room.
    pub(super) sightings: Vec<Call>,
    pub(super) payments: Vec<(Account, i64)>,
    /// From each player's arrival until they had their view.
    pub(super) entries: Vec<Window>,
    /// When a player who had entered left a node, and why.
    pub(super) moves: Vec<(Moment, String)>,
    /// From then until they were welcomed again.
    pub(super) absences: Vec<(Account, Window)>,
    pub(super) wrongs: Vec<String>,
    /// What had crossed the network at some moments.
    pub(super) traffic: Vec<(Moment, Traffic)>,
    totals: BTreeMap<Account, i64>,
}

fn waits(calls: &[Call], window: &Window, deadline: Moment) -> Latencies {
    let mut waits = Latencies::default();
    for call in calls.iter().filter(|it| window.contains(&it.due)) {
        match call.answered_at.filter(|&it| it <= deadline) {
            Some(at) => waits.record(at.since(call.due)),
            None => waits.record_miss(),
        }
    }
    waits
}

fn slices(window: &Window, length: Duration) -> impl Iterator<Item = Window> {
    let starts = (0..).map(move |it| window.start + length * it);
    (starts.map(move |it| it..it + length)).take_while(|it| it.end <= window.end)
}

impl Tally {
    /// What a world's players on another client have written down. They do not time what they see of each other.
    pub(super) fn of_notes(world: u32, notes: Notes) -> Self {
        let (mut tally, now, now_ms) = (Self::default(), clock::now(), unix_ms());
        let moment = |ms: f64| Moment(now.0 + ((ms - now_ms) * 1000.0) as i64);
        for note in notes {
            let (account, began) = ((world, note.account), moment(note.began));
            let ended = moment(note.began + note.wait_ms);
            match note.kind {
                Kind::Entered => tally.entries.push(began..ended),
                Kind::Committed | Kind::Refused => {
                    let answered_at = (note.kind == Kind::Committed).then_some(ended);
                    tally.payments.extend(answered_at.map(|_| (account, 1)));
                    tally.calls.push(Call {
                        due: began,
                        answered_at,
                    });
                }
                Kind::Invited | Kind::Left => {
                    let reason = if note.kind == Kind::Left {
                        "it was lost"
                    } else {
                        "an invitation"
                    };
                    tally.moves.push((began, reason.to_owned()));
                    tally.absences.push((account, began..ended));
                }
                Kind::Wrong => (tally.wrongs).push(format!(
                    "a call of {account:?} failed, or is not in its view"
                )),
            }
        }
        tally
    }

    pub(super) fn merge(&mut self, other: Self) {
        for (account, amount) in other.payments {
            *self.totals.entry(account).or_default() += amount;
        }
        self.calls.extend(other.calls);
        self.sightings.extend(other.sightings);
        self.entries.extend(other.entries);
        self.moves.extend(other.moves);
        self.absences.extend(other.absences);
        self.wrongs.extend(other.wrongs);
    }

    pub(super) fn paid(&self, account: Account) -> i64 {
        self.totals.get(&account).copied().unwrap_or(0)
    }

    /// Of the calls that were due in a window. One that had no answer by the deadline is a miss.
    pub(super) fn replies(&self, window: &Window, deadline: Moment) -> Latencies {
        waits(&self.calls, window, deadline)
    }

    /// The percentage of those calls that were answered by the moment that `deadline` gives for each.
    pub(super) fn percent(&self, window: &Window, deadline: impl Fn(Moment) -> Moment) -> f64 {
        let calls = self.calls.iter().filter(|it| window.contains(&it.due));
        let is_answered = |it: &&Call| it.answered_at.is_some_and(|at| at <= deadline(it.due));
        100.0 * calls.clone().filter(is_answered).count() as f64 / calls.count().max(1) as f64
    }

    /// How many players have been welcomed again since some moment.
    pub(super) fn returned_since(&self, moment: Moment) -> usize {
        let returns = self.absences.iter().filter(|it| it.1.end >= moment);
        BTreeSet::from_iter(returns.map(|it| it.0)).len()
    }

    pub(super) fn moves_in(&self, window: &Window) -> usize {
        self.moves
            .iter()
            .filter(|it| window.contains(&it.0))
            .count()
    }

    /// The seconds from a window's start after which every second's reply p99 is within twice what it was when calm.
    pub(super) fn recovery_s(&self, window: &Window, calm_p99_ms: f64) -> usize {
        let p99_ms = |it: &Window| self.replies(it, Moment(i64::MAX)).percentile_ms(99.0);
        let seconds = Vec::from_iter(slices(window, SECOND));
        let last_upset = seconds
            .iter()
            .rposition(|it| p99_ms(it) > 2.0 * calm_p99_ms);
        last_upset.map_or(0, |it| it + 1)
    }

    /// How fast one of the network's counts rose in a window: at the busiest node, and at the players' host.
    fn per_s(&self, window: &Window, count: fn(&HostTraffic) -> u64) -> (u64, u64) {
        let at = |moment| self.traffic.iter().find(|it| it.0 >= moment);
        let Some((first, last)) = at(window.start).zip(at(window.end).or(self.traffic.last()))
        else {
            return (0, 0);
        };
        let seconds = last.0.since(first.0).as_secs_f64().max(0.1);
        let hosts = first.1.hosts.iter().zip(&last.1.hosts);
        let mut rates = hosts.map(|(a, b)| ((count(b) - count(a)) as f64 / seconds) as u64);
        let players = rates.next_back().unwrap_or(0);
        (rates.max().unwrap_or(0), players)
    }

    /// Adds a row for each slice of a phase, and the reasons for its moves.
    pub(super) fn describe(
        &self,
        phase: &str,
        window: &Window,
        slice: Duration,
        report: &mut Report,
    ) {
        for it in slices(window, slice) {
            let never = Moment(i64::MAX);
            let (replies, watchers) =
                (self.replies(&it, never), waits(&self.sightings, &it, never));
            let entered = self.entries.iter().filter(|entry| entry.end < it.end);
            let row: Row = vec![
                ("phase", phase.into()),
                ("from_s", it.start.since(window.start).as_secs().into()),
                ("entered", entered.count().into()),
                (
                    "prompt_percent",
                    self.percent(&it, |due| due + SECOND).into(),
                ),
                ("reply_p50_ms", replies.percentile_ms(50.0).into()),
                ("reply_p99_ms", replies.percentile_ms(99.0).into()),
                ("watcher_p99_ms", watchers.percentile_ms(99.0).into()),
                ("moves", self.moves_in(&it).into()),
                ("sent", self.per_s(&it, |it| it.packets).0.into()),
                ("to_peers", self.per_s(&it, |it| it.peer_packets).0.into()),
                ("dropped", self.per_s(&it, |it| it.dropped).0.into()),
                ("players_sent", self.per_s(&it, |it| it.packets).1.into()),
                ("dials", self.per_s(&it, |it| it.connections).1.into()),
            ];
            report.add_row("timeline", row);
        }
        for (_, reason) in self.moves.iter().filter(|it| window.contains(&it.0)) {
            let words = reason.split(' ').filter(|it| !it.contains("://"));
            let reason = Vec::from_iter(words).join(" ");
            report.trouble(format!("{phase}, a player left a node: {reason}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cluster_has_recovered_only_after_its_last_slow_second() {
        let call = |(second, wait_ms): (u32, u64)| Call {
            due: Moment(0) + SECOND * second,
            answered_at: Some(Moment(0) + SECOND * second + Duration::from_millis(wait_ms)),
        };
        let tally = Tally {
            calls: Vec::from_iter((0..).zip([900, 40, 81, 79, 40]).map(call)),
            ..Tally::default()
        };
        let window = Moment(0)..Moment(0) + SECOND * 5;

        assert_eq!(tally.recovery_s(&window, 40.0), 3);
        assert_eq!(tally.percent(&window, |due| due + SECOND / 2), 80.0);
    }
}
