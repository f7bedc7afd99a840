//! An operator who deals with a poison input, and who has the worst of luck and timing.

use std::time::Duration;

use reprise_types::{NodeId, WorldId};

use super::{Fault, FaultEvent};
use crate::checks::Checked;
use crate::cluster::Ending;
use crate::simulation::{Event, Simulation};

impl Simulation {
    pub(super) fn hush_now_and_then(&mut self, node: NodeId, odds: u32) {
        if self.dice.one_in(odds) {
            let delay = self.dice.micros(1..=2000);
            (self.agenda).after(delay, Event::Fault(FaultEvent::Hush(node)));
        }
    }

    pub(super) fn hush(&mut self, node: NodeId) {
        let span = self.dice.millis(500..=5000);
        let until = self.soon(span);
        match self.dice.within(0..3) {
            0 => self.swap_binary(node),
            1 => self.inflict(Fault::Stop(Ending::Crash), node, until),
            _ => self.inflict(Fault::Isolate, node, until),
        }
    }

    /// Its peers stop at the input, so neither can make it a snapshot that its log goes on from.
    pub(super) fn strip_a_voter_now_and_then(&mut self, world: WorldId) {
        if let Some(&voter) = self.dice.pick_any(&self.checker.ledger.voters(world))
            && self.dice.one_in(4)
        {
            let delay = self.dice.millis(1..=1000);
            self.plan(Fault::LostSnapshots, voter, delay, Duration::ZERO);
        }
    }

    pub(super) fn call_operator(&mut self) {
        let wait = self.dice.micros(5000..=600_000);
        self.agenda.after(wait, Event::Fault(FaultEvent::Operator));
    }

    /// After the storm the operator keeps to one remedy, which must be enough.
    pub(super) fn treat_poison(&mut self) -> Checked {
        let (node, is_calm) = (self.settings.any_node(&mut self.dice), self.is_calm());
        let poison = self
            .poison
            .as_ref()
            .expect("only poison calls the operator");
        let voters = self.voters(poison.world);
        let lasting = self.checker.ledger.lasting_voters(poison.world);
        let is_cured = lasting.iter().any(|voter| poison.fixed.contains(voter));
        let canary = self
            .read_copies(poison.world)
            .pop()
            .filter(|_| poison.fixed.is_empty());
        let (world, rewinder) = (poison.world, &poison.rewinder);
        // A copy that alone has run the input is not seated until a voter can bear it out.
        let is_third_fixed = reprise_directory::placement(self.directory(), world)
            .into_iter()
            .flat_map(|it| it.goal)
            .any(|it| !voters.contains(&it) && poison.fixed.contains(&it));
        match (poison.has_a_fix, is_calm, canary) {
            _ if rewinder.is_done() => return Ok(()),
            _ if rewinder.has_begun() => {
                if poison.has_a_fix && !is_calm && self.dice.one_in(3) {
                    self.swap_binary(node);
                }
                self.rewind(world)?;
            }
            _ if voters.len() < 2 || self.checker.ledger.is_deleted(world) => return Ok(()),
            // The third must get its seat back.
            _ if voters.len() == 2 && (is_cured || !is_calm || !is_third_fixed) => {}
            (true, true, _) if is_cured && rewinder.has_fenced => self.set_fence(world, false)?,
            (true, true, _) if is_cured => return Ok(()),
            (true, true, _) => self.swap_binary(node),
            (true, false, Some(canary)) if self.dice.one_in(2) => {
                self.try_fix_on(canary);
                return Ok(());
            }
            (true, false, _) if self.dice.one_in(3) => self.swap_binary(node),
            _ => self.rewind(world)?,
        }
        self.call_operator();
        Ok(())
    }

    /// A careful operator gives the fixed binary to a read copy first, and waits to see.
    fn try_fix_on(&mut self, read_copy: NodeId) {
        self.swap_binary(read_copy);
        let wait = self.dice.millis(500..=2000);
        self.agenda
            .at(self.soon(wait), Event::Fault(FaultEvent::Operator));
    }

    pub(super) fn swap_binary(&mut self, node: NodeId) {
        let fixed = &mut self.poison.as_mut().expect("it is being cured").fixed;
        let which = match fixed.insert(node) || !fixed.remove(&node) {
            true => "the fixed binary",
            false => "the old binary again",
        };
        let now = self.now();
        self.trace
            .note(now, &[node], format!("node {node} is given {which}"));
        self.stop(node, Ending::Crash);
        self.machine(node).crumbs.aborts.clear();
    }
}
