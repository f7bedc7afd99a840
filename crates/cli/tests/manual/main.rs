//! The manual's links, paths and commands must match the repository and the binary.
//! `tests/manual` compiles its samples of Rust.

mod page;

use std::collections::BTreeMap;
use std::process::Command;

use crate::page::{Page, repository};

#[track_caller]
fn assert_none(problems: Vec<String>) {
    assert!(problems.is_empty(), "\n{}", problems.join("\n"));
}

#[test]
fn every_link_leads_to_a_file_and_to_a_heading_in_it() {
    let pages = Page::all();
    let by_path = BTreeMap::from_iter(pages.iter().map(|it| (&it.path, it)));
    let mut problems = Vec::new();
    for page in &pages {
        for link in page.links.iter().filter(|it| !it.contains("://")) {
            let (file, heading) = link.split_once('#').unwrap_or((link, ""));
            let target = match file {
                "" => Ok(page.path.clone()),
                _ => page.path.with_file_name(file).canonicalize(),
            };
            let is_there = target.is_ok_and(|path| {
                let has_heading = |it: &&Page| it.anchors.iter().any(|anchor| anchor == heading);
                heading.is_empty() || by_path.get(&path).is_some_and(has_heading)
            });
            if !is_there {
                problems.push(format!("{page}: {link}"));
            }
        }
    }
    assert!(pages.len() > 300, "only {} pages were found", pages.len());
    assert_none(problems);
}

#[test]
fn every_source_path_that_the_manual_names_exists() {
    let is_path = |it: &&String| it.contains("/src/") && !it.contains([' ', '*', '"']);
    let exists = |path: &str| ["", "crates"].map(|it| repository().join(it).join(path).exists());
    let mut problems = Vec::new();
    for page in Page::manual() {
        let missing = (page.code.iter().filter(is_path)).filter(|it| !exists(it).contains(&true));
        problems.extend(missing.map(|path| format!("{page}: {path}")));
    }
    assert_none(problems);
}

#[test]
fn every_command_that_the_manual_shows_has_those_flags() {
    let (mut helps, mut problems) = (BTreeMap::new(), Vec::new());
    for page in Page::manual() {
        let lines = page.code.iter().flat_map(|it| it.split(['|', '&', '(']));
        let lines = lines.map(|it| it.trim().trim_start_matches("$ "));
        for line in lines.filter_map(|it| it.strip_prefix("reprise ")) {
            let line = line.split(" # ").next().unwrap();
            let words = Vec::from_iter(line.split([' ', '[', ']', ')']));
            let help = helps
                .entry(Vec::from_iter(
                    words.iter().take(2).map(|it| it.to_string()),
                ))
                .or_insert_with(|| help_of(&words));
            let Some(help) = help else {
                problems.push(format!("{page}: there is no `reprise {line}`"));
                continue;
            };
            let has = |flag: &str| help.split([' ', '\n', ',', '[', '=']).any(|it| it == flag);
            let unknown = words.iter().filter(|it| it.starts_with("--") && !has(it));
            problems.extend(unknown.map(|flag| format!("{page}: {flag} in `reprise {line}`")));
        }
    }
    assert!(helps.len() > 30, "only {} commands were found", helps.len());
    assert_none(problems);
}

/// The help of the command that these words begin with. It fails for an unknown command or subcommand.
fn help_of(words: &[&str]) -> Option<String> {
    let ask = |words: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
        let output = command.args(words).arg("--help").output().unwrap();
        (output.status.success()).then(|| String::from_utf8(output.stdout).unwrap())
    };
    let help = ask(&words[..1])?;
    let is_word = |it: &&str| it.starts_with(|first: char| first.is_ascii_lowercase());
    match help.contains("\nCommands:") && words.get(1).is_some_and(is_word) {
        true => ask(&words[..2]),
        false => Some(help),
    }
}
