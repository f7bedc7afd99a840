//! The errand that asks for an input to be failed, and waits for the verdict.

use reprise_types::{Error, ErrorCode, Position, WorldId};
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

        let obstacle = match case.map(|case| case.verdict) {
            Some(Verdict::Carried) => return Ok(Step::Respond(json!({"position": position}))),
            Some(Verdict::Dismissed(node)) => {
                return Err(ErrorCode::Superseded.because(format!(
                    "node {} knows that the input has been executed, or has gained or lost a read \
                     copy meanwhile, so the motion is dismissed",
                    name(node)
                )));
            }
            Some(Verdict::Open(awaited)) => {
                let names: Vec<_> = awaited.iter().map(|&node| name(node)).collect();
                let names = names.join(" and ");
                format!("the motion is logged, and waits for node {names} to stop at that input")
            }
            None if status.stopped_at.and_then(|it| it.position) == Some(position) => {
                self.tell_replicator(world, ToReplicator::Condemn(position));
                "the motion has not been logged; the world may have no primary".to_owned()
            }
            None => {
                let problem = format!("this copy has not stopped at position {position}");
                return Err(ErrorCode::Unavailable.because(problem));
            }
        };
        match self.now.since(errand.began_at) < self.process.config.tuning.request_timeout {
            true => Ok(Step::Wait(Wait::Verdict)),
            false => Err(ErrorCode::Unavailable.because(obstacle)),
        }
    }
}
