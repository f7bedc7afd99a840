//! No other crate may use what only Unix has, unless it says so with a `cfg` and so has a branch for other systems.

use std::fs;
use std::path::Path;

const ONLY_ON_UNIX: [&str; 7] = [
    "::unix",
    "os::fd",
    "os::linux",
    "rustix::",
    "libc::",
    "SIGHUP",
    "SIGKILL",
];
const GATES: [&str; 2] = ["cfg(unix)]", "cfg(target_os = \"linux\")]"];

/// Whether the file has a gate, or is a module that is declared under one.
fn is_gated(path: &Path, text: &str) -> bool {
    let name = path.file_stem().unwrap().display();
    let parents = ["mod.rs", "lib.rs"].map(|it| fs::read_to_string(path.with_file_name(it)));
    let parent = String::from_iter(parents.into_iter().flatten());
    (GATES.iter()).any(|it| text.contains(it) || parent.contains(&format!("{it}\nmod {name};")))
}

#[test]
fn what_only_unix_has_is_used_only_here_or_under_a_cfg() {
    let (mut files, mut problems) = (0, Vec::new());
    let crates = fs::read_dir("..").unwrap().map(|it| it.unwrap().path());
    let sources = crates
        .filter(|it| !it.ends_with("os"))
        .map(|it| it.join("src"));
    for path in sources
        .flat_map(walkdir::WalkDir::new)
        .flatten()
        .map(|it| it.into_path())
    {
        if path.extension().is_none_or(|it| it != "rs") || path.ends_with("tests.rs") {
            continue;
        }
        files += 1;
        let text = fs::read_to_string(&path).unwrap().replace("libc::c_", "");
        let text = text.split("#[cfg(test)]\nmod tests {").next().unwrap();
        if let Some(word) = ONLY_ON_UNIX.iter().find(|it| text.contains(*it))
            && !is_gated(&path, text)
        {
            problems.push(format!("{} has `{word}`", path.display()));
        }
    }
    assert!(files > 300, "only {files} files were found");
    assert!(
        problems.is_empty(),
        "use reprise-os:\n{}",
        problems.join("\n")
    );
}
