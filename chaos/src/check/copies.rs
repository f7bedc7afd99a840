//! What the nodes said of their own copies, and what follows from that and from the faults.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::{Check, Report};
use crate::record::{Line, Log, Note, Role, Status, Time};

pub(super) struct Copies {
    /// With when each was received.
    statuses: Vec<(Time, Status)>,
    primaries: FxHashMap<u64, usize>,
}

impl Copies {
    pub(super) fn check(logs: &[Log], report: &mut Report) -> Self {
        let status = |line: Line| match line.note {
            Note::Status(status) => Some((line.at, status)),
            _ => None,
        };
        let mut statuses: Vec<_> = logs
            .iter()
            .flat_map(Log::lines)
            .filter_map(status)
            .collect();
        statuses.sort_by_key(|(at, _)| *at);

        let mut primaries = FxHashMap::default();
        let mut by_position: FxHashMap<u64, &Status> = FxHashMap::default();
        for (_, status) in &statuses {
            report.expect(Check::NoCrash, status.role != Role::Stopped, || {
                format!("{status:?}")
            });
            if status.role == Role::Primary {
                let first = *primaries.entry(status.epoch).or_insert(status.node);
                report.expect(Check::OnePrimary, first == status.node, || {
                    format!("{status:?}, but node {first} was primary in that epoch")
                });
            }
            let first = *by_position.entry(status.position).or_insert(status);
            if first.node != status.node || first.hashes != status.hashes {
                report.expect(Check::CopiesAgree, first.hashes == status.hashes, || {
                    format!("{status:?} differs from {first:?}")
                });
            }
        }
        report.count("primaries seen", primaries.len() as u64);
        Self {
            statuses,
            primaries,
        }
    }

    /// The spans in which nothing new could become durable on the primary and a replica.
    ///
    /// That is so while two nodes cannot flush. It is so, too, while the primary cannot, for as long
    /// as another node stays in its epoch: a new primary would need both of the others in a later one.
    pub(super) fn blackouts(&self, faults: &[Line]) -> Vec<Range<Time>> {
        let outage = |line: &Line| match line.note {
            Note::Outage { node, since } => Some((node, since..line.at)),
            _ => None,
        };
        let outages: Vec<_> = faults.iter().filter_map(outage).collect();

        let noted = faults.iter().filter_map(|line| match &line.note {
            Note::Blackout { span, .. } => Some(span.clone()),
            _ => None,
        });
        let mut blackouts: Vec<_> = noted.collect();
        for (node, span) in &outages {
            for (_, other) in outages.iter().filter(|(other, _)| other > node) {
                blackouts.push(span.start.max(other.start)..span.end.min(other.end));
            }
            blackouts.extend(self.followed(*node, span));
        }
        blackouts.retain(|span| !span.is_empty());
        blackouts
    }

    /// The parts of a span in which another node was known to be in an epoch of this one's.
    fn followed(&self, primary: usize, span: &Range<Time>) -> Vec<Range<Time>> {
        let place = |time| self.statuses.partition_point(|(at, _)| *at < time);
        let follows = |it: &&Status| {
            let is_replica = it.node != primary && it.role == Role::Replica;
            is_replica && self.primaries.get(&it.epoch) == Some(&primary)
        };
        let within = self.statuses[place(span.start)..place(span.end)].iter();
        let mut last_by_epoch = FxHashMap::default();
        for status in within.map(|(_, status)| status).filter(follows) {
            let last = last_by_epoch.entry(status.epoch).or_default();
            *last = status.asked.max(*last);
        }
        let part = |(epoch, last)| span.start.max(self.reign_start(primary, epoch))..last;
        last_by_epoch.into_iter().map(part).collect()
    }

    /// When the other two were first known to be unable to commit under an earlier primary. That may
    /// be in the middle of an outage, since a node whose disk has stalled can still stand for election.
    fn reign_start(&self, primary: usize, epoch: u64) -> Time {
        let is_own = |epoch: &u64| self.primaries.get(epoch) == Some(&primary);
        let first = (0..=epoch).rev().take_while(is_own).last().unwrap_or(epoch);
        let shows_it = |(_, it): &&(Time, Status)| {
            it.epoch >= first && (it.node != primary || it.role == Role::Primary)
        };
        self.statuses.iter().find(shows_it).map_or(0, |(at, _)| *at)
    }
}
