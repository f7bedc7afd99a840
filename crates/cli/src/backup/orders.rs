//! Restoring a world that had no module, which is all in its senders, settings and secrets.
//!
//! They follow its creation as ordinary orders. It is then told its ancestor, so one that has none may lack some, and a
//! later run gives it the rest.

use std::collections::BTreeMap;

use anyhow::Result;
use reprise_directory::{Ledger, Life, Place};
use reprise_past::restore::{LifeId, Planned};
use reprise_past::{Point, Unrecorded, cause_of};
use reprise_types::input::{Ancestor, Restoration, Succession};
use reprise_types::{Features, Position, wire};
use reprise_world::World;

use super::planning::Decision;
use super::restore::Restore;
use super::{directory, settings, transfer};
use crate::api::{Request, Target};
use crate::output::list;

/// What a world with no module had been told.
pub(super) struct Orders {
    from: LifeId,
    /// The body of each, by its list and its name there.
    bodies: BTreeMap<(Kind, String), Vec<u8>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Sender,
    Setting,
    Secret,
}

impl Orders {
    pub(super) fn of(flags: &Restore, decision: &Decision, world: &Planned) -> Result<Self> {
        let from = world.from.clone();
        match world.settings.match_of {
            // A match gets all that from its template.
            Some(_) => Ok(Self {
                from,
                bodies: BTreeMap::new(),
            }),
            None => Self::of_life(flags, decision, from),
        }
    }

    fn of_life(flags: &Restore, decision: &Decision, from: LifeId) -> Result<Self> {
        // A record names the first of the lives that have had no module, and the latest has what was ordered last.
        let recorded = decision.plan.record.iter().flat_map(|it| &it.lives);
        let rows = (decision.site.ledger.iter()).flat_map(|it| it.lives.values());
        let is_bare = |it: Place| (it.life, it.position) == (from.nonce, Position(0));
        let successors = recorded
            .chain(rows)
            .filter(|it| it.parent.is_some_and(is_bare));
        let at = flags.at.time().map_or(Point::End, |_| flags.at);
        let mut states = vec![decision.recordings.bare_state(&from, at)?];
        for life in successors {
            match decision.recordings.bare_state(&LifeId::from(life), at) {
                Ok(state) if state.time() > states[0].time() => states.push(state),
                Err(error) if cause_of::<Unrecorded>(&error).is_none() => return Err(error),
                _ => {}
            }
        }
        states.sort_by_key(World::time);
        let mut orders = Self {
            from,
            bodies: BTreeMap::new(),
        };
        states.iter().for_each(|it| orders.follow(it));
        Ok(orders)
    }

    /// Takes the next life's, which only add to those before if its restore was cut short.
    fn follow(&mut self, life: &World) {
        if !life.ancestors().is_empty() || !Features::at(life.revision()).bare_worlds_know_ancestors
        {
            self.bodies.clear();
        }
        let outside = life.outside();
        let senders = (outside.accepted()).map(|it| (Kind::Sender, it, Vec::new()));
        let settings = (outside.settings()).map(|it| (Kind::Setting, it.0, it.1.as_bytes().into()));
        let secrets = (outside.secret_names())
            .filter_map(|it| Some((Kind::Secret, it, outside.sealed_secret(it)?.to_vec())));
        let all = senders.chain(settings).chain(secrets);
        (self.bodies).extend(all.map(|(kind, name, body)| ((kind, name.to_string()), body)));
    }

    pub(super) fn has_secrets(&self) -> bool {
        self.bodies.keys().any(|it| it.0 == Kind::Secret)
    }

    /// What the world has been told meanwhile stands.
    pub(super) fn give_to(&self, world: &Target) -> Result<()> {
        if self.bodies.is_empty() {
            return Ok(());
        }
        let told = world.send(Request::get("outside"))?;
        for ((kind, name), body) in &self.bodies {
            let (field, path) = match kind {
                Kind::Sender => ("accepts", format!("senders/{name}")),
                Kind::Setting => ("settings", format!("settings/{name}")),
                Kind::Secret => ("secrets", format!("secrets/{name}/sealed")),
            };
            if !(list(&told[field]).iter()).any(|it| it == name || it["name"] == *name) {
                world.send_once(Request::put(path, body.clone()))?;
            }
        }
        if can_mark(world)? {
            let step = Restoration::Ancestors(vec![Ancestor {
                nonce: self.from.nonce,
                name: self.from.name.clone(),
                position: Position(0),
                succession: Succession::Latest,
            }]);
            world.send_once(Request::post("restore", wire::encode(&step)))?;
        }
        Ok(())
    }
}

fn can_mark(world: &Target) -> Result<bool> {
    let allowance = directory::allowance(&world.cluster)?;
    Ok(allowance.is_some_and(|it| Features::at(it.revision).bare_worlds_know_ancestors))
}

/// Finishes the restore of a live world, if it had no module and an earlier run was cut short.
pub(super) fn finish(
    flags: &Restore,
    decision: &Decision,
    ledger: &Ledger,
    life: &Life,
) -> Result<()> {
    let parent = life.parent.filter(|it| it.position == Position(0));
    let Some(parent) = parent.and_then(|it| ledger.life(it.life)) else {
        return Ok(());
    };
    let world = flags.world_of(life);
    // One that cannot answer is left as it is.
    let is_unfinished = || {
        anyhow::Ok(
            !transfer::is_live(&world)?
                && settings::of(&world)?.match_of.is_none()
                && can_mark(&world)?
                && list(&world.send(Request::get("outside"))?["ancestors"]).is_empty(),
        )
    };
    match is_unfinished() {
        Ok(true) => Orders::of_life(flags, decision, LifeId::from(parent))?.give_to(&world),
        _ => Ok(()),
    }
}
