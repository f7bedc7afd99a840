//! Who may enter a world: `reprise world open` and `close`, and the same choice for a world that is restored.

use anyhow::Result;
use reprise_types::Identity;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};

use crate::api::{Refusal, Request, Target};
use crate::output::{Output, list, plain};
use crate::past::show;

/// Which players a world lets in. Administrators' tokens are not affected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Access {
    /// Any whose token covers it.
    #[default]
    Open,
    /// These testers, and any whose token names it in full.
    Closed(Vec<String>),
}

/// The flag that names a closed world's testers.
#[derive(clap::Args)]
pub(crate) struct Testers {
    /// The identities of the only players to let in, beside those whose tokens name the world in full
    #[arg(long, value_name = "IDENTITIES", value_delimiter = ',', value_parser = identity)]
    testers: Vec<String>,
}

impl Testers {
    pub(crate) fn is_empty(&self) -> bool {
        self.testers.is_empty()
    }

    pub(crate) fn access(&self) -> Access {
        Access::Closed(self.testers.clone())
    }
}

fn identity(text: &str) -> Result<String, &'static str> {
    let identity = Identity::parse(text.trim()).ok_or("an identity has 32 hexadecimal digits")?;
    Ok(identity.to_string())
}

impl Access {
    /// As an answer about a world has it.
    pub(crate) fn in_answer(answer: &Json) -> Self {
        match answer["closed"] == true {
            true => Self::Closed(list(&answer["testers"]).iter().map(plain).collect()),
            false => Self::Open,
        }
    }

    /// That of a world with these testers, or with `None` of an open one.
    pub(crate) fn with(testers: Option<&[Identity]>) -> Self {
        let shown = |testers: &[Identity]| testers.iter().map(Identity::to_string).collect();
        testers.map_or(Self::Open, |it| Self::Closed(shown(it)))
    }

    /// The reverse.
    pub(crate) fn testers(&self) -> Option<Vec<Identity>> {
        match self {
            Self::Open => None,
            Self::Closed(all) => Some(all.iter().filter_map(|it| Identity::parse(it)).collect()),
        }
    }

    /// As the directory has it now.
    pub(crate) fn of(world: &Target) -> Result<Self, Refusal> {
        Ok(Self::in_answer(&world.send(Request::get("copies"))?))
    }

    /// Creates a world with this access, on nodes that have room for so many bytes unless it is forced.
    /// One that has the name already is given this access, so it must be known to have no module.
    pub(crate) fn create(
        &self,
        world: &Target,
        bytes: u64,
        is_forced: bool,
    ) -> Result<Target, Refusal> {
        let force = if is_forced { "&force=true" } else { "" };
        let closed = if *self == Self::Open {
            ""
        } else {
            "&closed=true"
        };
        let answer = world.send(Request::put(format!("?bytes={bytes}{force}{closed}"), ""))?;
        let world = world.pinned_by(&answer);
        if Self::in_answer(&answer) != *self {
            self.give_to(&world)?;
        }
        Ok(world)
    }

    pub(crate) fn give_to(&self, world: &Target) -> Result<Json, Refusal> {
        world.send(match self {
            Self::Open => Request::delete("closed"),
            Self::Closed(testers) => {
                Request::put("closed", json!({"testers": testers}).to_string())
            }
        })
    }

    /// `reprise world open` and `reprise world close`.
    pub(crate) fn run(&self, world: &Target, output: Output) -> Result<()> {
        let answer = self.give_to(&world.listed()?)?;
        output.show(&answer, || Self::in_answer(&answer).describe(&world.world))
    }

    pub(crate) fn describe(&self, world: &str) -> String {
        match self {
            Self::Open => format!("{world} is open to players"),
            Self::Closed(testers) if testers.is_empty() => format!(
                "{world} is closed to players; let some in with `reprise world close {world} --testers \
                 IDENTITIES`, or all with `reprise world open {world}`"
            ),
            Self::Closed(testers) => format!(
                "{world} is closed to players, but for {}",
                show::count(testers.len() as u64, "tester")
            ),
        }
    }
}
