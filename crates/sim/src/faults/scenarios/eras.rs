//! Scenarios about the first instants of an era.

use std::time::Duration;

use reprise_directory::{self as directory, calls};
use reprise_node::{ReplicatorEvent, ToReplicator};
use reprise_types::input::{Action, Input, Keyed, Origin};
use reprise_types::{BootId, Identity, NodeId, WorldId};

use super::script::ms;
use crate::checks::{Checked, Promise, require};
use crate::cluster::Mail;
use crate::faults::{Fault, FaultEvent};
use crate::simulation::{Event, Simulation};

impl Simulation {
    /// The directory's forced primary has an input waiting in every turn, and so in its first.
    pub(super) fn inputs_press_on_a_new_era(&mut self) -> Checked {
        self.play()?;
        let [a, b, survivor] = self.cast(WorldId::DIRECTORY);
        self.harm_regardless(Fault::Wipe, a);
        self.harm_regardless(Fault::Wipe, b);
        self.run_for(ms(3000))?;

        self.storm.has_overstepped = true;
        (self.agenda).at(self.now(), Event::Fault(FaultEvent::Inspect));
        let deadline = self.now() + ms(30_000);
        while !self.checker.ledger.has_begun_an_era() {
            require!(Promise::Progress, self.now() < deadline, "no era begins");
            let call = ToReplicator::Propose(vec![idle_input(survivor).into()]);
            let event = ReplicatorEvent::Local(WorldId::DIRECTORY, call);
            self.deliver(survivor, Mail::Replicator(event));
            self.run_for(Duration::from_micros(20))?;
        }
        self.until("the era", |it| directory::era(it.directory()) > 0)?;
        self.finish()
    }
}

/// It changes nothing, and no one waits for its answer.
fn idle_input(node: NodeId) -> Input {
    let (boot, ticket) = (BootId(0), 0);
    Input::Keyed(Box::new(Keyed {
        origin: Origin { node, boot, ticket },
        caller: Identity::OWNER,
        key: 1,
        action: Action::Invoke(calls::drain(node, false)),
    }))
}
