//! A program that stands between Cargo and the compiler, and between the compiler and the linker. It makes
//! the changes to their arguments for which neither has a setting.
//!
//! It is compiled by itself, where modules are built, so it uses nothing but the standard library.

use std::process::{Command, ExitCode};
use std::{env, fs};

const REMAP: &str = "--remap-path-prefix=";

fn main() -> ExitCode {
    let mut arguments = Vec::from_iter(env::args().skip(1));
    let program = if arguments[0] == "-flavor" {
        arguments = link_whole_libraries(arguments);
        variable("REPRISE_LINKER")
    } else {
        if arguments.iter().any(|it| it == "--target") {
            forget_folders(&mut arguments);
        }
        arguments.remove(0)
    };
    match Command::new(&program).args(arguments).status() {
        Ok(status) if status.success() => return ExitCode::SUCCESS,
        Ok(status) if status.code().is_some() => {}
        Ok(status) => eprintln!("`{program}` failed: {status}"),
        Err(error) => eprintln!("cannot run `{program}`: {error}"),
    }
    ExitCode::FAILURE
}

fn variable(name: &str) -> String {
    env::var(name).unwrap_or_default()
}

/// Nothing refers to a table's or a reducer's declaration, so the linker would leave it in its library. The standard
/// library has none.
fn link_whole_libraries(arguments: Vec<String>) -> Vec<String> {
    let mut all = Vec::new();
    for argument in arguments {
        // The compiler puts a long command in a file, an argument to a line.
        if let Some(file) = argument.strip_prefix('@') {
            let text = fs::read_to_string(file).expect("the compiler has just written it");
            let lines = link_whole_libraries(text.lines().map(String::from).collect());
            fs::write(file, lines.join("\n")).expect("it is the compiler's temporary file");
        }
        let path = argument.trim_end_matches('"');
        if path.ends_with(".rlib") && !path.split(['/', '\\']).any(|it| it == "rustlib") {
            all.extend([
                "--whole-archive".into(),
                argument,
                "--no-whole-archive".into(),
            ]);
        } else {
            all.push(argument);
        }
    }
    all
}

/// Cargo names a package outside the workspace by its whole path. That would reach the messages of its panics,
/// and the hashes in its symbols, by which the code is put in order.
fn forget_folders(arguments: &mut Vec<String>) {
    let Some(mut source) = arguments.iter().find(|it| it.ends_with(".rs")).cloned() else {
        return;
    };
    let [name, version, folder, generated] = [
        "CARGO_PKG_NAME",
        "CARGO_PKG_VERSION",
        "CARGO_MANIFEST_DIR",
        "OUT_DIR",
    ]
    .map(variable);

    // The last that matches counts, so the builder's own names for folders come after this.
    if !folder.is_empty() && source.starts_with(&folder) {
        arguments.insert(1, format!("{REMAP}{folder}={name}"));
    }
    if !generated.is_empty() {
        arguments.push(format!("{REMAP}{generated}={name}/out"));
    }

    let remapped = arguments.iter().rev().find_map(|argument| {
        let (from, to) = argument.strip_prefix(REMAP)?.rsplit_once('=')?;
        Some(format!("{to}{}", source.strip_prefix(from)?))
    });
    source = remapped.unwrap_or(source);
    if let Some(hash) = arguments.iter_mut().find(|it| it.starts_with("metadata=")) {
        *hash = format!("metadata={name}@{version}:{}", source.replace(' ', "_"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_library_is_linked_whole_even_if_it_is_named_in_a_file_of_arguments() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "a.o\n\"my game/a.rlib\"\nlib/rustlib/std.rlib\n").unwrap();

        link_whole_libraries(vec![format!("@{}", file.path().display())]);

        assert_eq!(
            fs::read_to_string(file).unwrap(),
            "a.o\n--whole-archive\n\"my game/a.rlib\"\n--no-whole-archive\nlib/rustlib/std.rlib"
        );
    }
}
