//! Builds small packages outside the repository, as a studio would.

use std::fs;

use reprise_builder::{build_module, bundled_module};
use tempfile::TempDir;

const USES_STD: &str = r#"
    #[unsafe(no_mangle)]
    pub extern "C" fn digits(number: u32) -> u32 {
        std::collections::HashMap::from([(1, number.to_string())])[&number].len() as u32
    }
"#;

fn package(source: &str) -> TempDir {
    let folder = TempDir::new().unwrap();
    let manifest = "[package]\nname = 'my-game'\nedition = '2024'\n";
    fs::write(folder.path().join("Cargo.toml"), manifest).unwrap();
    fs::create_dir(folder.path().join("src")).unwrap();
    fs::write(folder.path().join("src/lib.rs"), source).unwrap();
    folder
}

#[test]
fn the_same_source_in_two_folders_builds_to_the_same_bytes() {
    let first = build_module(package(USES_STD)).unwrap();
    let second = build_module(package(USES_STD)).unwrap();

    assert!(first.starts_with(b"\0asm"));
    assert!(first == second);
}

#[test]
fn a_failed_build_carries_the_compilers_message() {
    let error = build_module(package("fn broken() -> u32 { nowhere }")).unwrap_err();

    assert!(format!("{error:#}").contains("cannot find value `nowhere`"));
}

#[test]
fn a_folder_that_is_no_module_is_told_what_it_lacks() {
    let error = build_module(TempDir::new().unwrap()).unwrap_err();
    assert!(error.to_string().contains("no Cargo.toml"));

    let error = bundled_module("chess").unwrap_err();
    assert!(error.to_string().contains("no module `chess`"));
}

#[test]
fn the_repositorys_own_modules_are_found_by_name() {
    for name in ["bank", "lanternfall", "mischief"] {
        assert!(bundled_module(name).unwrap().starts_with(b"\0asm"));
    }
}
