//! `reprise generate`: typed bindings for a module, in a game's own language.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use reprise_bindings::{Audience, File, Language, predicted_files};
use reprise_builder::Profile;
use reprise_sandbox::METERING_VERSION;
use serde_json::json;

use crate::output::Output;
use crate::project::write_if_changed;
use crate::publish::read_module;

pub(crate) const USUAL_NAMESPACE: &str = "Bindings";

#[derive(clap::Args)]
#[command(after_help = "Examples:
  reprise generate . --language typescript --out web/bindings
  reprise generate . --language csharp --out ../unity/Assets/Bindings --namespace MyGame
  reprise generate . --language cpp --out ../game/src
  reprise generate . --language rust --out ../bot/src")]
pub(crate) struct Generate {
    /// The module's folder, or a built `.wasm` file. Predicted reducers are built only from a folder
    path: PathBuf,
    /// The game's language
    #[arg(long, short)]
    language: LanguageName,
    /// The folder to write to
    #[arg(long, short)]
    out: PathBuf,
    /// Include private tables and the owner's reducers, for a tool that has the admin token
    #[arg(long)]
    owner: bool,
    /// For C# and C++, where the bindings are declared
    #[arg(long, default_value = USUAL_NAMESPACE)]
    namespace: String,
    /// Use the client that the game has installed from npm, NuGet or Unity, and write no copy of it
    #[arg(long)]
    use_package: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum LanguageName {
    /// Also for JavaScript: it needs no package and no build step
    #[value(alias = "ts", alias = "javascript", alias = "js")]
    Typescript,
    /// For Unity, Godot and .NET: it needs no package
    #[value(alias = "cs", alias = "c#")]
    Csharp,
    /// A header for a game that is linked with the client for C and C++
    #[value(alias = "c++")]
    Cpp,
    /// A module for a crate that depends on `reprise-client`
    Rust,
}

impl LanguageName {
    /// Only C# and C++ have a use for the namespace.
    pub(crate) fn in_namespace(self, namespace: &str) -> Language<'_> {
        match self {
            Self::Typescript => Language::TypeScript,
            Self::Csharp => Language::CSharp { namespace },
            Self::Cpp => Language::Cpp { namespace },
            Self::Rust => Language::Rust,
        }
    }
}

impl Generate {
    pub(crate) fn run(self, output: Output) -> Result<()> {
        let mark = if matches!(self.language, LanguageName::Cpp) {
            "::"
        } else {
            "."
        };
        let is_name = |it: &str| {
            it.starts_with(|it: char| !it.is_numeric())
                && it
                    .chars()
                    .all(|it| it.is_alphanumeric() || "_@".contains(it))
        };
        ensure!(
            self.namespace.split(mark).all(is_name),
            "`{}` is no namespace; give names with `{mark}` between them",
            self.namespace
        );
        let language = self.language.in_namespace(&self.namespace);
        let audience = match self.owner {
            true => Audience::Owner,
            false => Audience::Players,
        };
        let module = read_module(&self.path, output)?;
        let mut files = write_bindings(&module, language, audience, self.use_package, &self.out)?;
        if language == Language::TypeScript && self.path.is_dir() {
            files.extend(write_predicted(
                &self.path,
                &module,
                Profile::Release,
                &self.out,
                output,
            )?);
        }
        output.show(&json!({ "files": files }), || {
            format!("wrote the bindings to {}", self.out.display())
        })
    }
}

/// Returns the files. Those that are already right are left alone, so as to wake no file watcher.
/// If one of them would replace a file of the user's own, none is written.
pub(crate) fn write_bindings(
    module: &[u8],
    language: Language<'_>,
    audience: Audience,
    use_package: bool,
    folder: &Path,
) -> Result<Vec<PathBuf>> {
    let module = crate::project::runtime()?.load(module, METERING_VERSION)?;
    let mut files =
        reprise_bindings::generate(module.schema(), module.vocabulary(), language, audience);
    if use_package {
        reprise_bindings::use_package(&mut files);
    }
    write_files(files, folder)
}

/// Writes the module for clients, from the folder that `module` was built from. If that no longer predicts any
/// reducer, it takes away the earlier one, whose code players should no longer be given.
pub(crate) fn write_predicted(
    source: &Path,
    module: &[u8],
    profile: Profile,
    folder: &Path,
    output: Output,
) -> Result<Vec<PathBuf>> {
    let build = || reprise_builder::predicted::build(source, module, profile);
    if let Some(built) = output.during("building the predicted reducers", build)? {
        return write_files(predicted_files(&built).into(), folder);
    }
    for file in predicted_files(&[]) {
        let path = folder.join(&file.path);
        if fs::read(&path).is_ok_and(|it| !it.is_empty() && file.may_replace(&it)) {
            fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
    }
    Ok(Vec::new())
}

fn write_files(files: Vec<File>, folder: &Path) -> Result<Vec<PathBuf>> {
    let write = |file: File| {
        let path = folder.join(file.path);
        write_if_changed(&path, &file.text).map(|()| path)
    };
    (files.iter()).try_for_each(|file| check_replaceable(file, &folder.join(&file.path)))?;
    files.into_iter().map(write).collect()
}

fn check_replaceable(file: &File, path: &Path) -> Result<()> {
    let existing = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    ensure!(
        file.may_replace(&existing),
        "{} was not written by `reprise generate`, so it is kept and no bindings are written; \
         move it, or choose another folder with --out",
        path.display()
    );
    Ok(())
}
