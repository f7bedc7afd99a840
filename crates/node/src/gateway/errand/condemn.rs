//! The errand that asks for an input to be failed, and waits for the verdict.

use reprise_types::{Error, ErrorCode, LogIndex, Position, WorldId};
use serde_json::json;

use super::{Errand, Step, Wait};
use crate::docket::Verdict;
use crate::gateway::Gateway;
use crate::replicator::ToReplicator;

impl Gateway {
    pub(super) fn condemn(
        &mut self,
        world: WorldId,
        errand: &Errand,
        position: Position,
    ) -> Result<Step, Error> {
        let status = self.venues.get(world).status.clone();
        let status = status.expect("only a copy with a status is asked");
        let name = |node| self.listing.name(node, &self.process.config);
        let case = status.case.filter(|it| it.place.position == Some(position));
        let is_stopped_there = status.stopped_at.and_then(|it| it.position) == Some(position);

        // A motion that was dismissed before the errand began does not stand in the way of another.
        let after = match (&errand.wait, &case) {
            (&Wait::Verdict(after), _) => after,
            (_, Some(case)) if is_stopped_there && case.is_dismissed() => case.motion,
            _ => LogIndex(0),
        };
        let obstacle = match case
            .filter(|case| case.motion > after)
            .map(|case| case.verdict)
        {
            Some(Verdict::Carried) => return Ok(Step::Respond(json!({"position": position}))),
            Some(Verdict::Dismissed(node)) => {
                return Err(ErrorCode::Superseded.because(format!(
                    "node {} knows that the input has been executed, so the motion is dismissed",
                    name(node)
                )));
            }
            Some(Verdict::Open(awaited)) => {
                let names: Vec<_> = awaited.iter().map(|&node| name(node)).collect();
                let names = names.join(" and ");
                format!("the motion is logged, and waits for node {names} to stop at that input")
            }
            None if is_stopped_there => {
                self.tell_replicator(world, ToReplicator::Condemn(position));
                "the motion has not been logged; the world may have no primary".to_owned()
            }
            None => {
                let problem = format!("this copy has not stopped at position {position}");
                return Err(ErrorCode::Unavailable.because(problem));
            }
        };
        match self.now.since(errand.began_at) < self.process.config.tuning.request_timeout {
            true => Ok(Step::Wait(Wait::Verdict(after))),
            false => Err(ErrorCode::Unavailable.because(obstacle)),
        }
    }
}
