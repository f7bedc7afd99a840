//! Reading a world's settings from its cluster, and giving them to the world that takes its place.

use anyhow::Result;
use reprise_types::Identity;
use reprise_types::settings::{MatchTerms, TemplateTerms, WorldSettings};
use serde_json::Value as Json;

use crate::access::Access;
use crate::api::{Refusal, Request, Target};
use crate::output::{list, plain};

/// As the directory has them now.
pub(crate) fn of(world: &Target) -> Result<WorldSettings, Refusal> {
    world.send(Request::get("copies")).map(in_answer)
}

/// As an answer about a world's copies has them.
pub(super) fn in_answer(mut answer: Json) -> WorldSettings {
    WorldSettings {
        testers: Access::in_answer(&answer).testers(),
        quota_bytes: answer["quota_bytes"].as_u64(),
        template: serde_json::from_value(answer["template"].take()).unwrap_or_default(),
        match_of: match_terms(&answer["match"]),
    }
}

/// The nodes that have read copies, by the same answer. A voter that is away has no vote either.
pub(super) fn read_copies(answer: &Json) -> Vec<String> {
    let copies = list(&answer["copies"]).iter();
    Vec::from_iter(
        copies
            .filter(|it| it["read_copy"] == true)
            .map(|it| plain(&it["node"])),
    )
}

/// A node that has gone, or is being drained, holds up no restore.
pub(super) fn add_read_copies(new: &Target, nodes: &[String]) {
    for node in nodes {
        if let Err(refusal) = new.send(Request::put(format!("copies/{node}"), "")) {
            eprintln!("note: node {node} gets no read copy: {refusal}");
        }
    }
}

/// The quota that a world ran under, unless that was its nodes' default.
pub(super) fn own_quota(world: &reprise_world::World) -> Option<u64> {
    (world.room().quota_bytes).filter(|&it| Some(it) != world.default_quota_bytes())
}

fn match_terms(shown: &Json) -> Option<MatchTerms> {
    Some(MatchTerms {
        template: shown["template"].as_str().map(str::to_owned),
        creator: Identity::parse(&plain(&shown["creator"]))?,
        expire_after_s: shown["expire_after_s"].as_u64()?.try_into().ok()?,
    })
}

/// A quota and a match's key go by name, so a copy under another name has neither.
pub(super) fn under_another_name(settings: WorldSettings) -> WorldSettings {
    let WorldSettings {
        testers,
        quota_bytes: _,
        template,
        match_of: _,
    } = settings;
    WorldSettings {
        testers,
        quota_bytes: None,
        template,
        match_of: None,
    }
}

/// A tenant may copy a template, but only the cluster's owner can make the copy one.
pub(super) fn make_template(new: &Target, terms: &TemplateTerms) -> Result<()> {
    let TemplateTerms {
        max_matches,
        per_player,
        guests,
        expire_after_s,
    } = terms;
    let limits = format!("max_matches={max_matches}&per_player={per_player}");
    let path = format!("template?{limits}&guests={guests}&expire_after_s={expire_after_s}");
    match new.send(Request::put(path, "")) {
        Err(refusal) if refusal.is_forbidden() => {
            eprintln!(
                "note: {} lacks the old world's template settings: {refusal}",
                new.world
            );
        }
        answer => drop(answer?),
    }
    Ok(())
}
