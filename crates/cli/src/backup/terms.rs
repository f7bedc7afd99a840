//! Who may enter a restored world, and on what terms it makes matches. Every form of restore decides that here.
//!
//! An earlier time undoes play, and not what the operator has decided since. So a new world is closed if the one that it
//! comes from is, the one that it replaces, or the last that had its name. The terms of a later world of its own line
//! stand too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use reprise_archive::Archive;
use reprise_directory::{Ledger, Life};
use reprise_past::Point;
use reprise_past::restore::{Facts, LifeId, Plan};
use reprise_types::settings::WorldSettings;

use super::choice::{Origin, id_of, line_of};
use super::directory::unless_gone;
use super::jobs::{REQUESTS, Threads, side_by_side};
use super::restore::Restore;
use super::settings;
use super::site::Site;
use super::transfer::is_live;
use crate::access::Access;
use crate::api::Request;
use crate::past::lives::Lineage;

/// The live or pending world that has a name now.
pub(super) struct Holder {
    line: u64,
    pub settings: WorldSettings,
    /// The nodes that have them.
    pub read_copies: Vec<String>,
}

/// A world that has come after the restored state, under the same name or in the same line.
struct Later {
    settings: WorldSettings,
    is_of_the_line: bool,
}

impl Later {
    fn new(settings: WorldSettings, is_of_the_line: bool) -> Self {
        Self {
            settings,
            is_of_the_line,
        }
    }
}

/// Gives their terms to the worlds of a plan, and to the names that its record leaves pending. Returns the holders of
/// the names and the lines that it takes, by name.
pub(super) fn settle(
    flags: &Restore,
    site: &Site,
    facts: &dyn Facts,
    plan: &mut Plan,
) -> Result<BTreeMap<String, Holder>> {
    let holders = holders(flags, site, plan)?;
    let mut worlds = BTreeMap::new();
    if let Some(record) = &plan.record {
        let tips = BTreeMap::from_iter(record.lines.iter().map(|it| (it.line, it.life)));
        let lives = BTreeMap::from_iter(record.lives.iter().map(|it| (it.nonce, it)));
        // A restore by name may make a whole cluster pending, and the others then stay as that cluster left them.
        for it in record.pending.iter().filter(|_| flags.all) {
            let from = lives.get(&tips[&it.line]).map(|it| LifeId::from(*it));
            worlds.extend(from.map(|from| (it.name.clone(), (from, it.terms.0.clone()))));
        }
    }
    let planned = plan.worlds.iter();
    worlds.extend(planned.map(|it| (it.name.clone(), (it.from.clone(), it.settings.clone()))));

    let ledger = site.ledger.as_ref();
    let planned = BTreeSet::from_iter(plan.worlds.iter().map(|it| &it.name));
    let by_line = BTreeMap::from_iter(holders.values().map(|it| (it.line, it)));
    let decided = side_by_side(worlds, flags.jobs, |(name, (from, own))| {
        // A world that is left for later is never opened along with the others.
        let access = (flags.access()).filter(|it| *it != Access::Open || planned.contains(&name));
        let (access, holder) = (access.as_ref(), holders.get(&name));
        if let Some(pending) = holder.filter(|_| plan.record.is_none()) {
            return Ok((name, decide(access, pending.settings.clone(), [])));
        }
        let line = || line_of(ledger, facts, &from);
        let of_line = (!holders.is_empty()).then(line).transpose()?;
        let of_line = of_line.and_then(|it| by_line.get(&it));
        let mut later = Vec::from_iter(holder.map(|it| Later::new(it.settings.clone(), false)));
        if let Some(Holder { settings, .. }) = of_line {
            // A quota goes by name, and a name that is held has its own.
            let (quota_bytes, settings) = (None, settings.clone());
            later.push(Later::new(
                WorldSettings {
                    quota_bytes,
                    ..settings
                },
                true,
            ));
        } else if !flags.all || flags.chooses_state() {
            // A directory at its end would have had the last word.
            let is_of_the_line =
                |it: &LifeId| Ok(*it != from && line_of(ledger, facts, it)? == line()?);
            let archived = archived_namesake(flags, (&name, &from, &own), access, is_of_the_line)?;
            let listed = last_listed(facts, ledger, &from);
            later.splice(..0, listed.into_iter().chain(archived));
        }
        Ok((name, decide(access, own, later)))
    })?;

    let decided = BTreeMap::from_iter(decided);
    for world in &mut plan.worlds {
        world.settings = decided[&world.name].clone();
    }
    for pending in plan.record.iter_mut().flat_map(|it| &mut it.pending) {
        pending.terms.0 = decided
            .get(&pending.name)
            .unwrap_or(&pending.terms.0)
            .clone();
    }
    Ok(holders)
}

/// The terms of a copy. It is closed too if its original is closed now.
pub(super) fn of_copy(flags: &Restore, origin: &Origin) -> Result<WorldSettings> {
    let (old, new) = (&*origin.life.name, flags.new_name(&origin.life.name));
    let (own, access) = (origin.settings_as(new), flags.access());
    let mut is_original_live = false;
    for name in [new, old].into_iter().filter(|_| flags.has_cluster()) {
        let settings = match settings::of(&flags.named(name)) {
            // A token need not be for the old name, which may be another tenant's in this cluster.
            Err(refusal) if refusal.is_not_found() || refusal.is_forbidden() => continue,
            settings => settings?,
        };
        is_original_live |= name == old;
        let Some(testers) = &settings.testers else {
            continue;
        };
        // A copy that was cut short may have been made, and not yet been given its testers.
        if name == old
            || !testers.is_empty()
            || own.testers.is_none()
            || is_live(&flags.named(new))?
        {
            return Ok(decide(access.as_ref(), own, [Later::new(settings, false)]));
        }
    }
    let namesake = archived_namesake(flags, (new, &origin.life, &own), access.as_ref(), |_| {
        Ok(false)
    })?;
    let listed = match is_original_live || access.is_some() {
        true => None,
        false => {
            let facts = flags.source.recordings(Arc::new(Threads(flags.jobs)))?;
            last_listed(&facts, None, &origin.life)
        }
    };
    Ok(decide(
        access.as_ref(),
        own,
        listed.into_iter().chain(namesake),
    ))
}

/// `access` is what the flags give, and `own` what the life that it comes from had. The last of the `later` worlds counts most.
fn decide(
    access: Option<&Access>,
    mut own: WorldSettings,
    later: impl IntoIterator<Item = Later>,
) -> WorldSettings {
    for Later {
        settings,
        is_of_the_line,
    } in later
    {
        own.testers = settings.testers.or(own.testers);
        if is_of_the_line {
            own.template = settings.template;
            own.quota_bytes = settings.quota_bytes.or(own.quota_bytes);
        }
    }
    if let Some(access) = access {
        own.testers = access.testers();
    }
    own
}

fn holders(flags: &Restore, site: &Site, plan: &Plan) -> Result<BTreeMap<String, Holder>> {
    let reserved = || plan.record.iter().flat_map(|it| &it.pending);
    let planned = plan.worlds.iter().map(|it| &it.name);
    let names = BTreeSet::from_iter(planned.chain(reserved().map(|it| &it.name)));
    let lines = BTreeSet::from_iter(reserved().map(|it| it.line));
    let is_taken = |name, line| names.contains(name) || lines.contains(line);
    let ask = |life: &Life| {
        let answer = flags.world_of(life).send(Request::get("copies"));
        Ok(unless_gone(answer.map_err(Into::into))?.map(|it| {
            let holder = Holder {
                line: life.line,
                read_copies: settings::read_copies(&it),
                settings: settings::in_answer(it),
            };
            (life.name.clone(), holder)
        }))
    };
    let listed =
        (site.replaced.iter().chain(&site.empty)).filter(|it| is_taken(&it.name, &it.line));
    let listed = side_by_side(listed, REQUESTS, ask)?.into_iter().flatten();

    let pending = site.ledger.iter().flat_map(|it| it.pending.values());
    let pending = pending.filter(|it| is_taken(&it.name, &it.line)).map(|it| {
        let holder = Holder {
            line: it.line,
            settings: it.terms.0.clone(),
            read_copies: Vec::new(),
        };
        (it.name.clone(), holder)
    });
    Ok(pending.chain(listed).collect())
}

/// The world that had a life's name when its cluster was lost. Its closing may have reached the archive of the
/// directory, and not its own. A directory that is damaged holds up no world.
fn last_listed(facts: &dyn Facts, ledger: Option<&Ledger>, life: &LifeId) -> Option<Later> {
    let cluster = facts.birth(life).ok()??.cluster;
    let is_lost = ledger.is_none_or(|it| it.cluster != cluster);
    let last = is_lost.then(|| facts.directory(cluster, Point::End).ok()?.state())??;
    let world = reprise_directory::find(&last.tables, &life.name)?;
    Some(Later::new(
        reprise_directory::settings(&last.tables, world.id),
        false,
    ))
}

/// Once a name's last world has been deleted or lost, only the archive knows of it. There is none if it would change
/// nothing.
fn archived_namesake(
    flags: &Restore,
    (name, from, own): (&str, &LifeId, &WorldSettings),
    access: Option<&Access>,
    is_of_the_line: impl Fn(&LifeId) -> Result<bool>,
) -> Result<Option<Later>> {
    // A folder has said what its world had, and the archive may be what has failed.
    if flags.source.is_folder() && name == from.name {
        return Ok(None);
    }
    let read = || {
        let lives = flags.source.lives(name)?;
        let all = lives.iter().map(Archive::settings);
        let differs = |it: &WorldSettings| {
            it.testers.is_some() && it.testers != own.testers
                || it.template != own.template
                || it.quota_bytes.is_some_and(|it| Some(it) != own.quota_bytes)
        };
        if !all.collect::<Result<Vec<_>, _>>()?.iter().any(differs) {
            return Ok(None);
        }
        let lineage = Lineage::of(name, &lives)?;
        let last = lineage.worlds.last().map(|it| it.present());
        let Some(last) = last.or(lineage.unopened.last()) else {
            return Ok(None);
        };
        // A life that has only just begun may have yet to say what its terms are.
        let has_terms = last.settings_stamp()?.is_some();
        anyhow::Ok(Some(Later {
            settings: last.settings()?,
            is_of_the_line: has_terms && is_of_the_line(&id_of(name, last))?,
        }))
    };
    match read() {
        Err(error) if access.is_some() || own.testers.is_some() => {
            eprintln!("note: `{name}` keeps the terms of the life that it comes from: {error:#}");
            Ok(None)
        }
        namesake => namesake.with_context(|| {
            format!("cannot tell whether the last `{name}` was closed; give --open or --closed")
        }),
    }
}
