//! What the directory knows of a world beside where it runs. One value carries all of it through the archive, a
//! restore and a rewind.

use serde::{Deserialize, Serialize};

use crate::Identity;

/// See the [module](self). The default is an ordinary world's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorldSettings {
    /// The players who may enter it although it is closed. It is `None` if the world is open.
    pub testers: Option<Vec<Identity>>,
    /// The quota that the owner has set for its name.
    pub quota_bytes: Option<u64>,
    /// The terms on which matches are made from it, if it is a template.
    pub template: Option<TemplateTerms>,
    /// Where it came from, if it is a match.
    pub match_of: Option<MatchTerms>,
}

/// The fields are named as the HTTP API shows them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TemplateTerms {
    /// How many matches it may have at once.
    pub max_matches: u32,
    /// How many of them one player may have made.
    pub per_player: u32,
    /// Whether a guest counts as a player.
    pub guests: bool,
    /// How long a match may be empty.
    pub expire_after_s: u32,
}

/// What makes a world a match.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatchTerms {
    /// Its template's name, unless that has been deleted.
    pub template: Option<String>,
    /// Who first asked for it.
    pub creator: Identity,
    /// How long it may be empty.
    pub expire_after_s: u32,
}
