//! Giving up on a lane that the world would otherwise have to wait for.
//!
//! Its round is first *hurried*, which closes those who cost most, so that it soon ends for the others. If it still does
//! not, all its watchers are closed, and come back with their sessions. A round cannot be stopped, so the lane is set aside.
//! It gets no more changes, and keeps its id until the gateways have released all of its feeds.

use reprise_actor::{Effect, LaneChange, ToGateway};
use reprise_types::probe::reached;
use reprise_types::{ErrorCode, Moment};

use super::{Inbox, Lane, Lanes};
use crate::limits::{HURRIED_SWITCH_WAIT, SWITCH_WAIT};

const TOO_FAR_BEHIND: &str = "your live queries have fallen too far behind; watch less";

impl Lanes {
    /// Whether the switch to a new schema must wait. It is for all of a gateway's views at once, so each
    /// must first have had all the changes before it, or have been closed.
    pub(crate) fn delay_switch(&mut self, now: Moment, effects: &mut Vec<Effect>) -> bool {
        if self.switch_due_at.take_if(|it| now >= *it).is_some() {
            self.others.values().for_each(|it| it.hurry.set(true));
            if std::mem::replace(&mut self.is_switch_late, true) {
                self.end(|lane| !lane.is_current(), effects);
            }
        }
        if self.others.values().all(Lane::is_current) {
            (self.switch_due_at, self.is_switch_late) = (None, false);
        } else if self.switch_due_at.is_none() {
            let at = *self.switch_due_at.insert(match self.is_switch_late {
                true => now + HURRIED_SWITCH_WAIT,
                false => now + SWITCH_WAIT,
            });
            let gateway = self.place.gateways().next();
            effects.extend(gateway.map(|it| self.place.tell(it, ToGateway::WakeViewsAt(at))));
        }
        self.switch_due_at.is_some()
    }

    pub(super) fn end(&mut self, test: impl Fn(&Lane) -> bool, effects: &mut Vec<Effect>) {
        for (id, mut lane) in self.others.extract_if(.., |_, lane| test(lane)) {
            reached("views: a lane is given up on");
            for ticket in std::mem::take(&mut lane.members) {
                effects.push(self.place.tell_of_lane(LaneChange {
                    ticket,
                    lane: id,
                    at: lane.at,
                    feeds: Err(ErrorCode::Throttled.because(TOO_FAR_BEHIND)),
                }));
            }
            let kept = Inbox {
                releases: std::mem::take(&mut lane.inbox.releases),
                ..Inbox::default()
            };
            effects.push(Effect::discard(std::mem::replace(&mut lane.inbox, kept)));
            lane.inbox.has_ended = true;
            lane.writing.clear();
            self.ended.insert(id, lane);
        }
    }
}
