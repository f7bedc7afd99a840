//! Gathers what a world's successor must be given, if it is to be the same world.

use reprise_store::Tables;
use reprise_types::WorldId;
use reprise_types::settings::{MatchTerms, TemplateTerms, WorldSettings};

use super::{Match, Template, match_of, pending, quota, template, testers, world};

/// The rows are taken apart in full, so that a new column cannot be left out unnoticed.
pub fn settings(tables: &Tables, id: WorldId) -> WorldSettings {
    let template_terms = |row| {
        let Template {
            world: _,
            max_matches,
            per_player,
            admits_guests: guests,
            expire_after_s,
        } = row;
        TemplateTerms {
            max_matches,
            per_player,
            guests,
            expire_after_s,
        }
    };
    let match_terms = |row| {
        let Match {
            world: _,
            template,
            creator,
            expire_after_s,
        } = row;
        let template = world(tables, template).map(|it| it.name);
        let template = template.or_else(|| pending_template(tables, &world(tables, id)?.name));
        MatchTerms {
            template,
            creator,
            expire_after_s,
        }
    };
    WorldSettings {
        testers: testers(tables, id),
        quota_bytes: world(tables, id).and_then(|it| quota(tables, &it.name)),
        template: template(tables, id).map(template_terms),
        match_of: match_of(tables, id).map(match_terms),
    }
}

/// The template that will take this match back once it has been restored. A cut in between must not make it an orphan.
fn pending_template(tables: &Tables, name: &str) -> Option<String> {
    let ends = (0..name.len()).filter(|&it| name.get(it..).is_some_and(|it| it.starts_with("--")));
    let mut names = ends.rev().filter_map(|it| pending(tables, &name[..it]));
    Some(names.find(|it| it.terms.0.template.is_some())?.name)
}
