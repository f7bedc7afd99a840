//! Builds the module for clients: a project's predicted reducers, and nothing that they do not use.
//!
//! It is made from the source, since what a world runs has every reducer's code and secrets in it.

mod instrument;

use std::path::Path;

use anyhow::{Context, Result};
use wasmparser::{Parser, Payload};

use crate::package::Package;
use crate::{Profile, compile, typescript};

/// The custom section that the Rust SDK adds to a world's module if it predicts any reducer.
const MARK_SECTION: &str = "reprise_predicts";

/// `module` is what was built from `folder` for a world. There is nothing to build if it predicts no reducer.
pub fn build(folder: &Path, module: &[u8], profile: Profile) -> Result<Option<Vec<u8>>> {
    let linked = match typescript::is_project(folder) {
        true => typescript::build_predicted(folder)?,
        false => is_marked(module)
            .then(|| compile_rust(folder, profile))
            .transpose()?,
    };
    let instrumented = linked.map(|it| instrument::instrument(&it)).transpose();
    instrumented.context("cannot prepare the predicted reducers for clients")
}

fn is_marked(module: &[u8]) -> bool {
    let is_mark = |it| matches!(it, Ok(Payload::CustomSection(it)) if it.name() == MARK_SECTION);
    Parser::new(0).parse_all(module).any(is_mark)
}

fn compile_rust(folder: &Path, profile: Profile) -> Result<Vec<u8>> {
    let mut package = Package::read(folder)?;
    // Both builds give a file of one name, so in one folder each would undo the other.
    package.output.set_extension(match profile {
        Profile::Release => "predicted",
        Profile::Quick => "predicted-quick",
    });
    let built = compile(&package, profile, |cargo| {
        cargo.args(["--features", &format!("{}/predicting", package.sdk_name)]);
        // Players download it, and it has no use for lines.
        cargo.env("CARGO_PROFILE_RELEASE_OPT_LEVEL", "s");
        cargo.env("CARGO_PROFILE_RELEASE_DEBUG", "none");
        // Most of the crate is unused here, which must not fail a build that denies warnings.
        cargo.args(["--", "--cap-lints", "allow"]);
    });
    Ok(built?.wasm)
}
