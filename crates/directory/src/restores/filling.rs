//! Giving a pending name its world. The world has its access, its quota and its terms from the moment that it is listed.

use reprise_store::Store;
use reprise_types::input::Invocation;
use reprise_types::settings::WorldSettings;
use reprise_types::{
    Data, Field, FoundingId, Identity, Malformed, Reader, Revision, Type, WorldId,
};

use super::{Extent, Life, Line, Place, life, line, pending, put_life, superseded, update_summary};
use crate::rows::records;
use crate::rules::{Ruled, create_for};
use crate::schema::{LINES, MATCHES, PENDING_NAMES, Rule};
use crate::{Match, Template, WorldRow, closed, key, matches, tokens, unpack};

records! {
    /// The request to create the world of a pending name.
    Filling {
        /// The name.
        name: String,
        /// The state that the caller is about to give it. It is refused unless that is the line's tip.
        source: Place,
        /// The new world's.
        nonce: u64,
        /// This cluster.
        cluster: FoundingId,
        /// Who asks.
        caller: Identity,
        /// The rows that it is about to be given.
        bytes: u64,
        /// The disks on which it is to have no seat.
        lost_disks: Vec<u64>,
        /// Whether to go ahead on nodes that are crammed.
        is_forced: bool,
    }
}

/// Adds and places the world, unless the name has one from that source. Either way its value is the world's id.
pub fn fill(filling: &Filling) -> Invocation {
    Rule::Fill.call(filling)
}

/// Frees a name that is pending for this line. The line stays where the record has put it.
pub fn delete_pending(name: &str, line: u64) -> Invocation {
    Rule::DeletePending.call(&(name.to_owned(), line))
}

pub(super) fn run(store: &mut Store, filling: &Filling, revision: Revision) -> Ruled<WorldId> {
    let (tables, name) = (store.tables(), &filling.name);
    let is_filled =
        |it: &WorldRow| life(tables, it.nonce).and_then(|it| it.parent) == Some(filling.source);
    if let Some(world) = crate::find(tables, name).filter(is_filled) {
        return Ok(world.id);
    }
    let reserved = pending(tables, name)
        .filter(|it| line(tables, it.line).and_then(|it| it.place()) == Some(filling.source))
        .ok_or_else(|| superseded(format_args!("`{name}` is not waiting for that state")))?;

    store.delete(PENDING_NAMES, &key(name));
    update_summary(store, |it| it.generation += 1)?;
    let world = (
        name.clone(),
        filling.nonce,
        filling.caller.administrator_number(),
    );
    let creation = (world, filling.bytes, filling.lost_disks.clone());
    let id = create_for(store, creation, filling.is_forced, revision)?;
    let tip = Line {
        life: filling.nonce,
        extent: Extent::Whole,
        ..line(store.tables(), reserved.line).expect("its tip was just read")
    };
    store.upsert(LINES, &tip.to_packed())?;
    let life = Life {
        line: reserved.line,
        parent: Some(filling.source),
        ..Life::first(name, filling.nonce, filling.cluster, id)
    };
    put_life(store, life)?;
    give_settings(store, id, name, reserved.terms.0)?;
    Ok(id)
}

pub(super) fn give_up(store: &mut Store, (name, line): (String, u64)) -> Ruled {
    if pending(store.tables(), &name).is_some_and(|it| it.line == line) {
        store.delete(PENDING_NAMES, &key(&name));
        update_summary(store, |it| it.generation += 1)?;
    }
    Ok(())
}

/// The settings are taken apart in full, so that a new one cannot be left out unnoticed.
fn give_settings(store: &mut Store, world: WorldId, name: &str, settings: WorldSettings) -> Ruled {
    let WorldSettings {
        testers,
        quota_bytes,
        template,
        match_of,
    } = settings;
    closed::set(store, (world, testers))?;
    tokens::keep_first_quota(store, name, quota_bytes)?;
    if let Some(terms) = match_of {
        matches::adopt(store, &Match::on_terms(store.tables(), world, &terms))?;
    }
    if let Some(terms) = template {
        let terms = Template {
            world,
            max_matches: terms.max_matches,
            per_player: terms.per_player,
            admits_guests: terms.guests,
            expire_after_s: terms.expire_after_s,
        };
        matches::set(store, (world, Some(terms)))?;
        adopt_orphans(store, world, name)?;
    }
    Ok(())
}

/// A match knows its template by an id, which the world that takes the template's place does not have.
fn adopt_orphans(store: &mut Store, template: WorldId, name: &str) -> Ruled {
    let (tables, prefix) = (store.tables(), matches::match_name(name, ""));
    let is_orphan = |it: &Match| {
        crate::world(tables, it.template).is_none()
            && crate::world(tables, it.world).is_some_and(|it| it.name.starts_with(&prefix))
    };
    let all = tables.rows(MATCHES);
    for row in Vec::from_iter(all.map(unpack).filter(is_orphan)) {
        matches::adopt(store, &Match { template, ..row })?;
    }
    Ok(())
}
