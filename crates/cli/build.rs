//! Lists the source of the module SDK and its test kit, for the binary to carry to new projects.

use std::collections::BTreeSet;
use std::path::Path;
use std::{env, fs};

const WANTED: [&str; 2] = ["reprise-module", "reprise-testing"];

fn main() -> std::io::Result<()> {
    // The main thread has 8 MiB of stack on Linux and macOS, and would have only one on Windows.
    if env::var("CARGO_CFG_TARGET_ENV").is_ok_and(|it| it == "msvc") {
        println!("cargo::rustc-link-arg-bins=/STACK:{}", 8 << 20);
    }

    let workspace = fs::read_to_string("../../Cargo.toml")?;
    let mut folders = BTreeSet::new();
    WANTED
        .iter()
        .try_for_each(|name| gather(name, &workspace, &mut folders))?;

    let mut files = String::new();
    let parts = folders
        .iter()
        .flat_map(|it| [format!("{it}/Cargo.toml"), format!("{it}/src")]);
    for part in parts.chain(["Cargo.toml".to_owned()]) {
        println!("cargo::rerun-if-changed=../../{part}");
        for entry in walkdir::WalkDir::new(format!("../../{part}")).sort_by_file_name() {
            let path = entry?.into_path();
            if let Some(name) = path.strip_prefix("../..").ok().filter(|_| path.is_file()) {
                let source = format!("concat!(env!(\"CARGO_MANIFEST_DIR\"), \"/\", {path:?})");
                files += &format!("({name:?}, include_str!({source})),\n");
            }
        }
    }
    let out = env::var_os("OUT_DIR").expect("Cargo sets it");
    fs::write(Path::new(&out).join("sdk.rs"), format!("&[{files}]"))
}

/// Adds the folder of one of the workspace's crates, and those of the others that it needs.
fn gather(name: &str, workspace: &str, folders: &mut BTreeSet<String>) -> std::io::Result<()> {
    let declared = format!("{name} = {{ path = \"");
    let rest = workspace
        .lines()
        .find_map(|line| line.strip_prefix(&declared));
    let Some((folder, _)) = rest.and_then(|rest| rest.split_once('"')) else {
        return Ok(());
    };
    if !folders.insert(folder.to_owned()) {
        return Ok(());
    }
    let manifest = fs::read_to_string(format!("../../{folder}/Cargo.toml"))?;
    let lines = manifest
        .lines()
        .skip_while(|line| *line != "[dependencies]");
    let lines = lines.skip(1).take_while(|line| !line.starts_with('['));
    let mut names = lines.filter_map(|line| line.split(['.', ' ']).next());
    names.try_for_each(|name| gather(name, workspace, folders))
}
