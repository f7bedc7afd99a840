//! A project's own cluster, and how other commands that are run in the project's folder find it.

use std::collections::BTreeMap;
use std::io::{Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, fs};

use anyhow::{Result, ensure};
use clap::builder::Resettable;
use reprise_os::fs::{OpenOptionsExt, owner};
use serde_json::Value;

use crate::api::{Cluster, Target};
use crate::output::{list, plain};

const DATA_FOLDER: &str = ".reprise/cluster";
/// The environment that reaches the project's world. It is there only while `reprise dev` runs.
const VARIABLES_FILE: &str = ".reprise/dev.json";
/// Its entry for the project's folder. A copy of the project has the file too, and must not use it.
const PROJECT_ENTRY: &str = "project";

/// The nodes run until this is dropped. Their data stays for the next time.
pub(super) struct LocalCluster {
    project: PathBuf,
    /// Held against a second `reprise dev`, whose end would stop the first one's nodes.
    _lock: fs::File,
    /// As the nodes' `--allow-http` takes it.
    allowed_http: String,
}

impl LocalCluster {
    pub(super) fn start(
        project: &Path,
        world: String,
        allowed: &[reprise_node::AllowedOrigin],
    ) -> Result<(Self, Target)> {
        fs::create_dir_all(project.join(DATA_FOLDER))?;
        let lock = fs::File::create(project.join(DATA_FOLDER).with_extension("lock"))?;
        ensure!(
            lock.try_lock().is_ok(),
            "`reprise dev` is already running in {}",
            project.display()
        );
        let local = Self {
            project: project.to_owned(),
            _lock: lock,
            allowed_http: Vec::from_iter(allowed.iter().map(ToString::to_string)).join(","),
        };

        let manifest = local.command("up")?;
        let urls = list(&manifest["nodes"]).iter().map(|it| plain(&it["url"]));
        let (urls, token) = (Vec::from_iter(urls), plain(&manifest["token"]));
        let variables = BTreeMap::from([
            ("REPRISE_URL", urls.join(",")),
            ("REPRISE_TOKEN", token.clone()),
            ("REPRISE_WORLD", world.clone()),
            (PROJECT_ENTRY, project.canonicalize()?.display().to_string()),
        ]);
        let mut options = fs::OpenOptions::new();
        options.write(true).create(true).truncate(true).mode(0o600);
        (options.open(project.join(VARIABLES_FILE))?)
            .write_all(&serde_json::to_vec(&variables)?)?;

        let cluster = Cluster {
            urls,
            token: Some(token),
            authority: None,
            connections: None,
        };
        Ok((local, Target::named(world, cluster)))
    }

    fn command(&self, verb: &str) -> Result<Value> {
        let mut command = Command::new(env::current_exe()?);
        command.args(["cluster", verb, "--json", "--data"]);
        command.envs(
            (!self.allowed_http.is_empty()).then_some(("REPRISE_ALLOW_HTTP", &self.allowed_http)),
        );
        // That is the live game's archive, which is set for the commands that read it.
        command.env_remove("REPRISE_ARCHIVE");
        command.arg(self.project.join(DATA_FOLDER));
        // On Windows the nodes would inherit a pipe, which then would never end.
        let mut printed = tempfile::tempfile()?;
        command.stdin(Stdio::null()).stderr(Stdio::null());
        let status = command.stdout(printed.try_clone()?).status()?;
        printed.rewind()?;
        let answer: Value = serde_json::from_reader(printed).unwrap_or_default();
        let problem = plain(&answer["error"]["message"]);
        ensure!(status.success(), "`cluster {verb}` failed: {problem}");
        Ok(answer)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        _ = fs::remove_file(self.project.join(VARIABLES_FILE));
        if let Err(error) = self.command("down") {
            eprintln!("error: {error:#}");
        }
    }
}

/// Makes commands speak to the world that `reprise dev` is running in this folder or one above.
///
/// It stands aside if the user names any cluster or token, so that the two are never mixed.
pub(crate) fn default_to_running_project(command: clap::Command) -> clap::Command {
    let is_choice = |word: &str| ["--url", "--token"].iter().any(|it| word.starts_with(it));
    let has_chosen = ["REPRISE_URL", "REPRISE_TOKEN"]
        .iter()
        .any(|it| env::var_os(it).is_some())
        || env::args_os().any(|word| is_choice(&word.to_string_lossy()));

    let here = env::current_dir().unwrap_or_default();
    let user = reprise_os::process::user();
    match (here.ancestors()).find_map(|folder| read_variables(&folder.join(VARIABLES_FILE), user)) {
        Some(variables) if !has_chosen => with_defaults(command, &variables),
        _ => command,
    }
}

/// Anyone may leave such a file in a shared folder, and a clone may bring one. So it counts only if it is
/// the user's own, and says no more than `reprise dev` does.
fn read_variables(path: &Path, user: u32) -> Option<BTreeMap<String, String>> {
    let is_own = |it: fs::Metadata| it.is_file() && owner(&it) == user;
    // Opening someone else's pipe would wait for ever, and they could swap the file before it is opened.
    fs::symlink_metadata(path).is_ok_and(is_own).then_some(())?;
    let file = fs::File::open(path).ok()?;
    file.metadata().is_ok_and(is_own).then_some(())?;

    let mut variables: BTreeMap<String, String> = serde_json::from_reader(file).ok()?;
    let project = path
        .ancestors()
        .nth(2)?
        .canonicalize()
        .ok()?
        .display()
        .to_string();
    variables
        .get(PROJECT_ENTRY)
        .is_none_or(|it| *it == project)
        .then_some(())?;
    variables
        .retain(|name, _| ["REPRISE_URL", "REPRISE_TOKEN", "REPRISE_WORLD"].contains(&&**name));
    Some(variables)
}

/// Has a command behave as if these variables were set.
pub(crate) fn with_defaults(
    command: clap::Command,
    variables: &BTreeMap<String, String>,
) -> clap::Command {
    let command = command.mut_args(|argument| {
        let name = argument.get_env().and_then(|name| name.to_str());
        match name.and_then(|name| variables.get(name)) {
            Some(value) => argument
                .required(false)
                .required_unless_present(Resettable::Reset)
                .default_value(value)
                .hide_default_value(true),
            None => argument,
        }
    });
    command.mut_subcommands(|it| with_defaults(it, variables))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_names_only_a_world_and_only_for_its_owner() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(
            &file,
            r#"{"REPRISE_WORLD": "meadow", "REPRISE_ARCHIVE": "/loot"}"#,
        )
        .unwrap();
        let owner = owner(&fs::metadata(&file).unwrap());

        let variables = read_variables(file.path(), owner).unwrap();
        assert_eq!(Vec::from_iter(variables.keys()), ["REPRISE_WORLD"]);
        assert_eq!(read_variables(file.path(), owner + 1), None);
    }
}
