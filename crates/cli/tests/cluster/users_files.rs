//! A command that writes files replaces its own earlier output, and never a file of the user's.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use reprise_builder::bundled_module;
use tempfile::TempDir;

use crate::rig::{assert_says, output};

const OWN_WORK: &str = "// A month of the user's own work.\n";

fn reprise(folder: &Path, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
    output(command.current_dir(folder).args(arguments.split(' ')))
}

fn files_under(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => Vec::from_iter(entries.flat_map(|it| files_under(&it.unwrap().path()))),
        Err(_) => vec![path.to_owned()],
    }
}

/// Runs a command that would write `file` under `out`: first beside a file of that name that is the
/// user's, and then twice without it.
fn assert_keeps(folder: &Path, command: &str, file: &str) {
    let (out, path) = (folder.join("out"), folder.join("out").join(file));
    _ = fs::remove_dir_all(&out);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(&path, OWN_WORK).unwrap();

    assert_says(reprise(folder, command).expect_err(file), file);
    assert_eq!(fs::read_to_string(&path).unwrap(), OWN_WORK);
    assert_eq!(files_under(&out), std::slice::from_ref(&path));

    fs::remove_file(&path).unwrap();
    reprise(folder, command).unwrap();
    reprise(folder, command).unwrap();
    assert!(path.exists());
}

fn folder_with_bank() -> TempDir {
    let (folder, module) = (TempDir::new().unwrap(), bundled_module("bank").unwrap());
    fs::write(folder.path().join("bank.wasm"), module).unwrap();
    folder
}

#[test]
fn generate_keeps_a_file_that_it_did_not_write() {
    let folder = folder_with_bank();
    for (language, file) in [
        ("rust", "world.rs"),
        ("typescript", "world.js"),
        ("typescript", "reprise.d.ts"),
        ("csharp", "World.cs"),
        ("csharp", "Reprise/Session/Socket.cs"),
    ] {
        let command = format!("generate bank.wasm --language {language} --out out");
        assert_keeps(folder.path(), &command, file);
    }
}

#[test]
fn generate_replaces_its_own_files_however_they_were_saved() {
    let folder = folder_with_bank();
    let generate = || reprise(folder.path(), "generate bank.wasm -l csharp -o out").unwrap();
    let [world, client] =
        ["out/World.cs", "out/Reprise/Wire/Messages.cs"].map(|it| folder.path().join(it));
    let read = || [&world, &client].map(|it| fs::read_to_string(it).unwrap());
    generate();
    let fresh = read();

    // An editor on Windows has saved one, and the other is from before the client's files had a header.
    fs::write(
        &world,
        format!("\u{feff}{}", fresh[0].replace('\n', "\r\n")),
    )
    .unwrap();
    let headerless =
        "// What a client and a node say to each other. docs/PROTOCOL.md gives the layouts.";
    fs::write(&client, headerless).unwrap();
    generate();

    assert_eq!(read(), fresh);
}

#[test]
fn certificates_and_traces_replace_only_their_own_kind() {
    let folder = TempDir::new().unwrap();
    for file in ["authority.key", "b.key", "b.pem"] {
        let command = "cluster certificates out a=192.0.2.1 b=192.0.2.2";
        assert_keeps(folder.path(), command, file);
    }
    let command = "sim --scenario hung_executor --seed 1 --trace out/index.html";
    assert_keeps(folder.path(), command, "index.html");
}
