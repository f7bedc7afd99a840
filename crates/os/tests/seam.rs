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
const GATES: [&str; 3] = ["cfg(test)]", "cfg(unix)]", "cfg(target_os = \"linux\")]"];

fn is_gated_module(path: &Path) -> bool {
    let name = path.file_stem().unwrap().display();
    let parents = ["mod.rs", "lib.rs"].map(|it| fs::read_to_string(path.with_file_name(it)));
    let parent = String::from_iter(parents.into_iter().flatten());
    (GATES.iter()).any(|it| parent.contains(&format!("{it}\nmod {name};")))
}

/// The lines that need Unix and are under no gate. A gate covers the next line, and what is indented beneath that.
fn ungated_lines(text: &str) -> Vec<&str> {
    let depth = |line: &str| line.len() - line.trim_start().len();
    let (mut lines, mut found) = (text.lines().peekable(), Vec::new());
    while let Some(line) = lines.next() {
        if GATES.iter().any(|it| line.ends_with(it)) {
            lines.find(|it| !it.trim_start().starts_with(['#', '/']));
            let continues = |it: &str| it.trim_start().starts_with([')', '{']);
            while (lines.next_if(|it| it.is_empty() || depth(it) > depth(line) || continues(it)))
                .is_some()
            {}
        } else if ONLY_ON_UNIX
            .iter()
            .any(|it| line.replace("libc::c_", "").contains(it))
            && !line.trim_start().starts_with("//")
        {
            found.push(line.trim());
        }
    }
    found
}

#[test]
fn a_gate_covers_only_its_own_item() {
    let text = "#[cfg(unix)]\nfn a() {\n    libc::a();\n\n    libc::b();\n}\nuse rustix::c;";
    assert_eq!(ungated_lines(text), ["use rustix::c;"]);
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
        let text = fs::read_to_string(&path).unwrap();
        let lines = ungated_lines(&text)
            .into_iter()
            .filter(|_| !is_gated_module(&path));
        problems.extend(lines.map(|line| format!("{}: {line}", path.display())));
    }
    assert!(files > 300, "only {files} files were found");
    assert!(
        problems.is_empty(),
        "use reprise-os:\n{}",
        problems.join("\n")
    );
}
