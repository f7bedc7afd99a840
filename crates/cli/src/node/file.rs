//! `reprise node --config FILE`: a TOML file whose keys are the command's flags.
//!
//! The file is turned into flags, so the two cannot drift apart, and a complaint about a flag is
//! turned back into one about its key.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, anyhow, bail};
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};
use toml::{Table, Value};

/// How alike a key must be to a true one for that to be suggested, from 0 to 1.
const LIKENESS: f64 = 0.8;

/// Reads the command line, and the file that it names if it names one.
pub(crate) fn read_arguments(mut reprise: Command) -> Result<ArgMatches> {
    let given = reprise.clone().ignore_errors(true).get_matches();
    let node = given.subcommand_matches("node");
    let Some((node, path)) = node.and_then(|it| Some((it, it.get_one::<PathBuf>("config")?)))
    else {
        return Ok(reprise.get_matches());
    };

    reprise.build();
    let command = reprise
        .find_subcommand("node")
        .expect("it was given")
        .clone();
    let read = || {
        let words = env::args_os().chain(flags_in(path, &command, node)?);
        (reprise.try_get_matches_from(words)).map_err(|error| in_terms_of_keys(&error, &command))
    };
    read().with_context(|| path.display().to_string())
}

/// The command line and the environment come before the file.
fn flags_in(path: &Path, command: &Command, given: &ArgMatches) -> Result<Vec<OsString>> {
    let table: Table = fs::read_to_string(path)?.parse()?;
    let mut flags = Vec::new();
    for (key, value) in table {
        let flag = find(&key, command)?;
        let source = given.value_source(flag.get_id().as_str());
        if source.is_none_or(|source| source == ValueSource::DefaultValue) {
            spell(flag, value, &mut flags).with_context(|| format!("`{key}`"))?;
        }
    }
    Ok(flags)
}

fn spell(flag: &Arg, value: Value, flags: &mut Vec<OsString>) -> Result<()> {
    let name = flag.get_long().expect("it has a key");
    match (value, flag.get_action().takes_values()) {
        (Value::Boolean(is_set), false) => flags.extend(is_set.then(|| format!("--{name}").into())),
        (_, false) => bail!("write true or false"),
        (Value::String(text), _) => flags.push(format!("--{name}={text}").into()),
        (Value::Integer(number), _) => flags.push(format!("--{name}={number}").into()),
        (Value::Array(items), _) => {
            (items.into_iter()).try_for_each(|item| spell(flag, item, flags))?;
        }
        (other, _) => bail!(
            "write a string or a whole number, not a {}",
            other.type_str()
        ),
    }
    Ok(())
}

fn find<'a>(key: &str, command: &'a Command) -> Result<&'a Arg> {
    let likeness = |(name, flag): (String, _)| (strsim::jaro(&name, key), name, flag);
    let nearest = keys(command)
        .map(likeness)
        .max_by(|a, b| a.0.total_cmp(&b.0));
    match nearest.filter(|(likeness, ..)| *likeness > LIKENESS) {
        Some((_, name, flag)) if name == key => Ok(flag),
        Some((_, name, _)) => bail!("there is no key `{key}`; did you mean `{name}`?"),
        None => bail!("there is no key `{key}`; `reprise node --help` lists them"),
    }
}

fn keys(command: &Command) -> impl Iterator<Item = (String, &Arg)> {
    let keys = (command.get_arguments()).filter_map(|it| Some((it.get_long()?, it)));
    let keys = keys.filter(|(name, _)| !["config", "help"].contains(name));
    keys.map(|(name, flag)| (name.replace('-', "_"), flag))
}

fn in_terms_of_keys(error: &clap::Error, command: &Command) -> anyhow::Error {
    let text = error.render().to_string();
    let text = text.trim_start_matches("error: ").split("\n\n").next();
    let mut text = text
        .unwrap_or_default()
        .replace("arguments", "keys")
        .replace("argument", "key");

    // The longest first, since one flag may begin as another does.
    let mut flags: Vec<_> = keys(command)
        .map(|(key, flag)| (flag.to_string(), key))
        .collect();
    flags.sort_by_key(|(flag, _)| std::cmp::Reverse(flag.len()));
    for (flag, key) in flags {
        let key = format!("`{key}`");
        text = text
            .replace(&format!("'{flag}'"), &key)
            .replace(&flag, &key);
    }
    anyhow!(text)
}
