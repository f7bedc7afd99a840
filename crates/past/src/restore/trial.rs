//! Filling a world on this machine with the steps that a cluster is about to be sent.
//!
//! A world's own code judges each step, so every guard that the real filling would meet is met here first. It takes as
//! much memory again as the state does.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use reprise_sandbox::Runtime;
use reprise_types::input::{Action, Batch, Beginning, Input, Keyed, Origin, Restoration};
use reprise_types::outside::{Address, OutsideInput};
use reprise_types::{Answer, BootId, Identity, NodeId, Revision, Timestamp, WorldId};
use reprise_world::{NoticeBody, Output, World};

/// The new world, as its cluster would make it.
pub struct Trial<'a> {
    /// Its name.
    pub name: &'a str,
    /// Who sends the steps.
    pub caller: Identity,
    /// That of its cluster.
    pub revision: Revision,
    /// Its quota.
    pub quota_bytes: u64,
    /// Whether that holds only from its opening, as when the owner fills a pending name.
    pub may_pass_quota: bool,
}

/// A world, and the log that it is given.
struct Bench {
    world: World,
    time: Timestamp,
    keys: u128,
}

impl Trial<'_> {
    /// Fails with the new world's own words, unless it opens with the hash of the state.
    pub fn run(&self, runtime: Arc<Runtime>, state: &World, step_bytes: usize) -> Result<()> {
        let Some(steps) = state.restoration(step_bytes) else {
            bail!("the world had no module");
        };
        let mut bench = Bench {
            world: World::new(runtime),
            time: state.time(),
            keys: 0,
        };
        let keeps_name = state.outside().address.name == self.name;
        bench.log(Input::Begin(Beginning {
            era: 0,
            revision: self.revision,
            predecessors: keeps_name.then(|| state.position()),
        }))?;
        bench.log(Input::from(OutsideInput::Identify(Address {
            name: self.name.to_owned(),
            id: WorldId(1),
            nonce: !state.outside().address.nonce,
        })))?;

        let quota = || Action::SetQuota(Some(self.quota_bytes));
        if !self.may_pass_quota {
            bench.ask(Identity::OWNER, quota())?;
        }
        for step in steps {
            if matches!(
                step,
                Restoration::Open { .. } | Restoration::OpenPaused { .. }
            ) {
                bench.ask(Identity::OWNER, quota())?;
            }
            bench.ask(self.caller, Action::Restore(step))?;
        }
        let (found, wanted) = (bench.world.hashes().state, state.hashes().state);
        ensure!(
            bench.world.is_published() && found == wanted,
            "its hash came out as {found}, and not as {wanted}"
        );
        Ok(())
    }
}

impl Bench {
    fn log(&mut self, input: Input) -> Result<Output> {
        let (batch, mut output) = (
            Batch::new(self.time, [0; 16], vec![input]),
            Output::default(),
        );
        self.world.apply(&batch, &mut output)?;
        Ok(output)
    }

    fn ask(&mut self, caller: Identity, action: Action) -> Result<()> {
        self.keys += 1;
        let (node, boot, ticket) = (NodeId(1), BootId(1), 0);
        let keyed = Keyed {
            origin: Origin { node, boot, ticket },
            caller,
            key: self.keys,
            action,
        };
        for notice in self.log(Input::Keyed(Box::new(keyed)))?.notices {
            if let NoticeBody::Answered(Answer::NeverRuns(error)) = notice.body {
                bail!(error.message);
            }
        }
        Ok(())
    }
}
