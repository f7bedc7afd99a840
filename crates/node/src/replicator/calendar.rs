//! Watching this node's calendar: the alarm while a leap is withheld, and an operator's word that ends it.

use std::collections::BTreeMap;
use std::time::Duration;

use reprise_actor::{Effect, Now, Report};
use reprise_types::{Error, ErrorCode, NodeId, Timestamp};

use super::Replicator;
use super::confinement::Reach;
use crate::host::clock::Calendars;
use crate::peers::Peers;
use crate::peers::calendar::MAX_STEP;

impl Replicator {
    pub(super) fn review_calendar(&mut self, now: Now, effects: &mut Vec<Effect>) {
        let host = &mut self.host;
        let peers = believed_peers(&host.peers, &self.readers);
        let readings = peers.filter_map(|it| host.peers.vetted_calendar(it, now.steady));
        host.calendar.observe_directory(now, host.directory.time());
        host.calendar.observe(now, readings);
        if let Some(leads) = host.calendar.settled_leads() {
            host.process.crash_record.note_leads(leads);
            (host.process.crash_record).note_time(host.calendar.read(now).time);
        }

        let withheld_s = host.calendar.doubted(now).as_secs();
        let gauge = &host.process.metrics.calendar_withheld_s;
        let before_s = gauge.get();
        if before_s != withheld_s {
            gauge.set(withheld_s);
        }
        match (before_s, withheld_s) {
            (0, 1..) => effects.push(Effect::Report(Report::ClockLeap(withheld_s))),
            (1.., 0) => effects.push(Effect::Report(Report::ClockTrusted)),
            _ => {}
        }
        self.review_outage(now);
    }

    /// Copies refuse their clients while an outage is unconfirmed, unless the other voters' calendars have settled.
    fn review_outage(&mut self, now: Now) {
        let peers = &self.host.peers;
        let settled_peers = self.host.calendar.unconfirmed_outage(now).map(|_| {
            let readings = (peers.linked()).filter_map(|it| peers.vetted_calendar(it, now.steady));
            readings.filter(|it| it.is_settled).count()
        });
        if std::mem::replace(&mut self.settled_peers, settled_peers) != settled_peers {
            self.wake_all();
        }
    }

    /// Tells the gateways and the public port what the calendars within reach come to.
    pub(super) fn share_calendars(&mut self, now: Now) {
        let (peers, agreed) = (&self.host.peers, &self.host.process.calendar);
        let read = |peer| peers.calendar(peer, now.steady);
        agreed.set_date(believed_peers(peers, &self.readers).filter_map(read), now);
        let read = |peer| peers.vetted_calendar(peer, now.steady);
        let own = self.host.calendar.read(now);
        let others = || believed_peers(peers, &self.readers).filter_map(read);
        agreed.set_worlds_time(Calendars::of(own, others()).median, now.steady);
        (self.host.calendar.disagreement).observe(others().chain([own]), now.steady);
    }

    /// An operator says that it is about `time`. Returns the leap that was withheld until now.
    ///
    /// The word holds only for a calendar that agrees with it, so a late request accepts no later leap.
    pub(super) fn accept_calendar(&mut self, time: Timestamp, now: Now) -> Result<Duration, Error> {
        let (ahead, behind) = (now.wall.since(time), time.since(now.wall));
        if ahead.max(behind) > MAX_STEP {
            let side = if ahead > behind { "ahead of" } else { "behind" };
            return Err(ErrorCode::Malformed.because(format!(
                "this node's clock is {} s {side} the time that was given; set whichever is wrong",
                ahead.max(behind).as_secs()
            )));
        }
        let withheld = self.host.calendar.doubted(now);
        self.host.calendar.accept(now);
        Ok(withheld)
    }
}

/// Those whose calendars count. Confined readers could otherwise outvote the rest, and so lift bans or revive tokens.
fn believed_peers(
    peers: &Peers,
    confined: &BTreeMap<NodeId, Reach>,
) -> impl Iterator<Item = NodeId> {
    peers.linked().filter(|it| !confined.contains_key(it))
}
