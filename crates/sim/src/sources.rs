//! The probes in this repository's code, found by reading it, so that no list can go stale.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

/// The folders whose code the simulator runs.
const FOLDERS: [&str; 2] = ["crates", "sdk/client/src"];

/// Every rare path that is marked with `probe::reached`.
pub fn rare_paths() -> io::Result<BTreeSet<String>> {
    arguments_of("reached")
}

/// Every bug that is guarded by `probe::planted`.
pub fn planted_bugs() -> io::Result<BTreeSet<String>> {
    arguments_of("planted")
}

fn arguments_of(probe: &str) -> io::Result<BTreeSet<String>> {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut paths: Vec<_> = FOLDERS.iter().map(|it| repository.join(it)).collect();
    let call = format!("{probe}(\"");
    let mut found = BTreeSet::new();
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            for entry in fs::read_dir(&path)? {
                paths.push(entry?.path());
            }
        } else if path.extension().is_some_and(|it| it == "rs") {
            let code = fs::read_to_string(&path)?;
            let calls = code.split(&call).skip(1);
            found.extend(calls.filter_map(|rest| Some(rest.split_once('"')?.0.to_owned())));
        }
    }
    Ok(found)
}
