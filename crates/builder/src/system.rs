//! The little that the builder asks of the operating system.

use std::collections::VecDeque;
use std::env;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// How many of a failed installer's last lines its error has.
const REPEATED_LINES: usize = 12;

/// Runs a program to its end and returns what it printed. If it fails, the error says why.
pub(crate) fn run(command: &mut Command) -> Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.stdin(Stdio::null()).output();
    let output = output.with_context(|| format!("cannot run `{program}`; is it installed?"))?;
    ensure!(
        output.status.success(),
        "`{program}` failed:\n{}",
        String::from_utf8_lossy(&output.stderr).trim_end()
    );
    Ok(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

/// Runs a program that downloads. With no network that takes minutes, so its account of its progress is shown.
pub(crate) fn install(what: &str, command: &mut Command) -> Result<()> {
    let program = command.get_program().display().to_string();
    eprintln!("Installing {what}.");
    let command = command.stdin(Stdio::null()).stdout(Stdio::null());
    let child = command.stderr(Stdio::piped()).spawn();
    let mut child = child.with_context(|| format!("cannot run `{program}`; is it installed?"))?;

    // The error repeats the end of it, for whoever sees only that.
    let mut last_lines = VecDeque::new();
    for line in BufReader::new(child.stderr.take().expect("it is piped")).split(b'\n') {
        let line = String::from_utf8_lossy(&line?).trim_end().to_owned();
        eprintln!("  {line}");
        if last_lines.len() == REPEATED_LINES {
            last_lines.pop_front();
        }
        last_lines.push_back(line);
    }
    ensure!(
        child.wait()?.success(),
        "`{program}` failed:\n{}",
        Vec::from(last_lines).join("\n")
    );
    Ok(())
}

/// Creates `folder` and keeps other threads and processes out of it until the file is dropped.
pub(crate) fn lock(folder: &Path) -> Result<File> {
    let open = || {
        fs::create_dir_all(folder)?;
        let file = File::create(folder.join("builder.lock"))?;
        file.lock().map(|()| file)
    };
    open().with_context(|| format!("cannot lock {}", folder.display()))
}

pub(crate) fn cargo_home() -> Option<PathBuf> {
    folder_from("CARGO_HOME", ".cargo")
}

pub(crate) fn cache_folder() -> Result<PathBuf> {
    let cache = folder_from("XDG_CACHE_HOME", ".cache");
    Ok(cache.context("set HOME or XDG_CACHE_HOME")?.join("reprise"))
}

fn folder_from(variable: &str, under_home: &str) -> Option<PathBuf> {
    let chosen = env::var_os(variable).filter(|it| !it.is_empty());
    (chosen.map(PathBuf::from)).or_else(|| Some(env::home_dir()?.join(under_home)))
}
