//! Which worlds a studio's token opens.
//!
//! Issuers seldom let a studio name a claim as it likes: they add a prefix, demand a URL, or nest it. So
//! a token that seems to limit its worlds under a name that the node was not told is refused. Taking it
//! for a token with no limit would open every world.

use reprise_types::{Error, ErrorCode};
use serde_json::Value as Json;

const USUAL_NAME: &str = "worlds";

/// Where tokens name their worlds.
#[derive(Clone, Debug, Default)]
pub struct WorldsClaim {
    /// The claim's name, or a JSON pointer to it if it begins with `/`. If it is given, a token must
    /// have that claim, or a slip in the name would open every world.
    pub name: Option<String>,
    /// The worlds of a token that lacks the claim, if the operator has chosen them.
    pub fallback: Option<Vec<String>>,
}

impl WorldsClaim {
    /// The names and patterns of the worlds that a token with these claims opens.
    pub(super) fn read(&self, claims: &Json) -> Result<Vec<String>, Error> {
        let (name, found) = self.find(claims);
        if let Some(value) = found.filter(|it| !it.is_null()) {
            let problem = || format!("the token's `{name}` must be a string or a list of strings");
            return patterns(value).ok_or_else(|| refuse(problem()));
        }
        if let Some(fallback) = &self.fallback {
            return Ok(fallback.clone());
        }
        if self.name.is_some() || found.is_some() {
            return Err(refuse(format!(
                "the token has no `{name}`, which names the worlds that it is for; the nodes' \
                 --default-worlds can give some to such tokens"
            )));
        }
        match find_lookalike(claims) {
            None => Ok(vec!["*".to_owned()]),
            Some(other) => Err(refuse(format!(
                "the token has no `{name}`, but has `{other:.200}`; if that names the worlds that it is \
                 for, give it to the nodes as --worlds-claim, and if not, give them --default-worlds '*'"
            ))),
        }
    }

    /// Whether a token names no worlds itself.
    pub(super) fn is_missing_from(&self, claims: &Json) -> bool {
        self.find(claims).1.is_none_or(Json::is_null)
    }

    /// The claim's name, and its value.
    fn find<'a>(&self, claims: &'a Json) -> (&str, Option<&'a Json>) {
        let name = self.name.as_deref().unwrap_or(USUAL_NAME);
        (name, claims.get(name).or_else(|| claims.pointer(name)))
    }
}

/// Some issuers' custom claims can only be strings. A list is then written in one, with or without
/// its brackets and quotes, none of which can be in a world's name.
fn patterns(value: &Json) -> Option<Vec<String>> {
    let is_separator = |it: char| it.is_whitespace() || matches!(it, ',' | '[' | ']' | '"');
    match value {
        Json::String(text) => {
            let names = text.split(is_separator).filter(|it| !it.is_empty());
            Some(names.map(str::to_owned).collect())
        }
        Json::Array(items) => (items.iter())
            .map(|it| it.as_str().map(str::to_owned))
            .collect(),
        _ => None,
    }
}

/// A claim that may name worlds, as `--worlds-claim` would be given it.
fn find_lookalike(claims: &Json) -> Option<String> {
    let path = path_to_lookalike(claims)?;
    let step = |name: &String| format!("/{}", name.replace('~', "~0").replace('/', "~1"));
    Some(match &path[..] {
        [name] => name.clone(),
        _ => path.iter().rev().map(step).collect(),
    })
}

/// The innermost name comes first. The JSON parser bounds the depth.
fn path_to_lookalike(value: &Json) -> Option<Vec<String>> {
    let through = |name: String, inner| {
        let mut path = match name.to_ascii_lowercase().contains("world") {
            true => Vec::new(),
            false => path_to_lookalike(inner)?,
        };
        path.push(name);
        Some(path)
    };
    match value {
        Json::Object(fields) => (fields.iter()).find_map(|(name, it)| through(name.clone(), it)),
        Json::Array(items) => (0..)
            .zip(items)
            .find_map(|(place, it): (usize, _)| through(place.to_string(), it)),
        _ => None,
    }
}

fn refuse(reason: String) -> Error {
    ErrorCode::Unauthenticated.because(reason)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn named(name: &str) -> WorldsClaim {
        WorldsClaim {
            name: Some(name.to_owned()),
            fallback: None,
        }
    }

    #[test]
    fn a_claim_of_another_spelling_is_refused_with_the_name_that_would_read_it() {
        let flat = [
            "custom:worlds",
            "https://game.example/worlds",
            "https://game.example/claims/Worlds/",
            "https://game.example#world",
            "urn:game:world-ids",
            "Worlds",
            "WORLDS",
            "worlds ",
            "world",
            "allowedWorlds",
            "worlds_allowed",
            "extension_World_List",
            "world_allowlist",
            "worldWhitelist",
            "custom:world_key",
            "https://game.example/world/allowed",
            "https://worlds.example/allowed",
        ];
        let flat = flat.map(|name| (json!({name: ["ember"]}), name));
        let nested = [
            (
                json!({"app_metadata": {"worlds": "ember"}}),
                "/app_metadata/worlds",
            ),
            (
                json!({"https://a.example/c": [{"World": "ember"}]}),
                "/https:~1~1a.example~1c/0/World",
            ),
        ];

        for (claims, name) in flat.into_iter().chain(nested) {
            let refusal = WorldsClaim::default().read(&claims).unwrap_err();
            assert!(refusal.message.contains(&format!("`{name}`")), "{refusal}");
            assert_eq!(named(name).read(&claims).unwrap(), ["ember"]);
        }
    }

    #[test]
    fn a_token_that_says_nothing_of_worlds_opens_them_all() {
        let claims = json!({
            "name": "worlds",
            "https://game.example/roles": ["mage"],
        });

        assert_eq!(WorldsClaim::default().read(&claims).unwrap(), ["*"]);
    }

    #[test]
    fn a_list_may_be_written_in_a_string() {
        let read = |value| WorldsClaim::default().read(&json!({"worlds": value}));

        for text in [
            "ember,eu-*",
            "ember eu-*",
            "[ember, eu-*]",
            r#"["ember","eu-*"]"#,
        ] {
            assert_eq!(read(json!(text)).unwrap(), ["ember", "eu-*"]);
        }
        for nothing in [json!(""), json!("[]"), json!([])] {
            assert!(read(nothing).unwrap().is_empty());
        }
        for other in [json!(null), json!(true), json!([1]), json!({"ember": true})] {
            read(other).unwrap_err();
        }
    }

    #[test]
    fn a_claim_that_the_operator_has_named_is_required_unless_there_is_a_fallback() {
        let mut claim = named("custom:wrolds");
        let claims = json!({"custom:worlds": "ember"});
        claim.read(&claims).unwrap_err();

        claim.fallback = Some(vec!["lobby".to_owned()]);

        assert_eq!(claim.read(&claims).unwrap(), ["lobby"]);
        assert_eq!(claim.read(&json!({"custom:wrolds": "a"})).unwrap(), ["a"]);
    }
}
