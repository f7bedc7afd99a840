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
    let mut answer = world.send(Request::get("copies"))?;
    Ok(WorldSettings {
        testers: Access::in_answer(&answer).testers(),
        quota_bytes: answer["quota_bytes"].as_u64(),
        template: serde_json::from_value(answer["template"].take()).unwrap_or_default(),
        match_of: match_terms(&answer["match"]),
    })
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

/// Makes a world a match or a template. It must be open, since a match that is not would be filled from its
/// template. By then it has its access and its quota.
pub(super) fn give_terms(settings: &WorldSettings, new: &Target) -> Result<()> {
    let WorldSettings {
        testers: _,
        quota_bytes: _,
        template,
        match_of,
    } = settings;
    if let Some(terms) = match_of {
        put_as_owner(new, &adoption(terms))?;
    }
    if let Some(TemplateTerms {
        max_matches,
        per_player,
        guests,
        expire_after_s,
    }) = template
    {
        let limits = format!("max_matches={max_matches}&per_player={per_player}");
        let path = format!("template?{limits}&guests={guests}&expire_after_s={expire_after_s}");
        if put_as_owner(new, &path)? {
            adopt_matches(new)?;
        }
    }
    Ok(())
}

/// A match knows its template by an id, which the world that takes that one's place does not have.
fn adopt_matches(template: &Target) -> Result<()> {
    let listed = template.cluster.send(&Request::get("worlds"))?;
    for world in list(&listed["worlds"]) {
        let name = plain(&world["name"]);
        if name.starts_with(&format!("{}--", template.world))
            && let Some(mut terms) = match_terms(&world["match"]).filter(|it| it.template.is_none())
        {
            terms.template = Some(template.world.clone());
            match Target::named(name, template.cluster.clone())
                .send(Request::put(adoption(&terms), ""))
            {
                // It has expired meanwhile.
                Err(refusal) if refusal.is_not_found() => {}
                answer => drop(answer?),
            }
        }
    }
    Ok(())
}

/// The path that makes a world a match on these terms.
fn adoption(terms: &MatchTerms) -> String {
    let MatchTerms {
        template,
        creator,
        expire_after_s,
    } = terms;
    let template = String::from_iter(template.iter().map(|it| format!("&template={it}")));
    format!("match?creator={creator}&expire_after_s={expire_after_s}{template}")
}

/// A tenant may restore a world, but may not give it what only the cluster's owner can. Says whether it was done.
pub(super) fn put_as_owner(new: &Target, path: &str) -> Result<bool> {
    match new.send(Request::put(path, "")) {
        Err(refusal) if refusal.is_forbidden() => {
            let (world, what) = (&new.world, path.split('?').next().unwrap_or(path));
            eprintln!("note: {world} lacks the old world's {what} settings: {refusal}");
            Ok(false)
        }
        answer => Ok(answer.map(|_| true)?),
    }
}
