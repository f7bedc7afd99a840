//! Gathers what a world's successor must be given, if it is to be the same world.

use reprise_store::Tables;
use reprise_types::WorldId;
use reprise_types::settings::{MatchTerms, TemplateTerms, WorldSettings};

use super::{Match, Template, match_of, quota, template, testers, world};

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
