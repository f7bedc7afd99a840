//! Builds small packages outside the repository, as a studio would.

use std::fs;
use std::path::Path;

use reprise_builder::{Profile, build, build_module, bundled_module};
use tempfile::TempDir;

const USES_STD: &str = r#"
    #[unsafe(no_mangle)]
    pub extern "C" fn digits(number: u32) -> u32 {
        std::collections::HashMap::from([(1, number.to_string())])[&number].len() as u32
    }
"#;

fn package(source: &str, dependencies: &str) -> TempDir {
    let folder = TempDir::new().unwrap();
    let manifest =
        format!("[package]\nname = 'my-game'\nedition = '2024'\n[dependencies]\n{dependencies}");
    fs::write(folder.path().join("Cargo.toml"), manifest).unwrap();
    fs::create_dir(folder.path().join("src")).unwrap();
    fs::write(folder.path().join("src/lib.rs"), source).unwrap();
    folder
}

#[test]
fn the_same_source_in_two_folders_builds_to_the_same_bytes() {
    let first = build_module(package(USES_STD, "")).unwrap();
    let second = build_module(package(USES_STD, "")).unwrap();

    assert!(first.starts_with(b"\0asm"));
    assert!(first == second);
}

#[test]
fn two_checkouts_that_share_cargos_build_folder_each_get_their_own_module() {
    let shared = TempDir::new().unwrap();
    let checkouts = [USES_STD, &USES_STD.replace("digits", "length")].map(|source| {
        let folder = package(source, "");
        let config = format!("[build]\nbuild-dir = {:?}", shared.path());
        fs::create_dir(folder.path().join(".cargo")).unwrap();
        fs::write(folder.path().join(".cargo/config.toml"), config).unwrap();
        folder
    });

    let [first, second] = checkouts.each_ref().map(|it| build_module(it).unwrap());

    assert!(String::from_utf8_lossy(&first).contains("digits"));
    assert!(String::from_utf8_lossy(&second).contains("length"));
}

#[test]
fn a_failed_build_carries_the_compilers_message() {
    let error = build_module(package("fn broken() -> u32 { nowhere }", "")).unwrap_err();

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
fn a_module_outside_the_repository_names_no_folder_of_this_machine() {
    const PANICS: &str = r#"
        use reprise_module::prelude::*;

        #[reducer]
        fn boom(_: &mut Tx) { panic!() }
    "#;
    let repository = Path::new(env!("CARGO_MANIFEST_DIR"))
        .ancestors()
        .nth(2)
        .unwrap();
    let sdk = repository.join("sdk/module");
    let folder = package(PANICS, &format!("reprise-module = {{ path = {sdk:?} }}"));
    fs::copy(
        repository.join("Cargo.lock"),
        folder.path().join("Cargo.lock"),
    )
    .unwrap();

    let wasm = build_module(&folder).unwrap();

    let text = String::from_utf8_lossy(&wasm);
    assert!(text.contains("reprise-module/src/guest"));
    for local in [
        sdk.to_str().unwrap(),
        folder.path().to_str().unwrap(),
        ".cargo",
    ] {
        assert!(!text.contains(local), "it names {local}");
    }
}

#[test]
fn a_quick_build_leaves_the_release_build_as_it_was() {
    let folder = package(USES_STD, "");

    let profiles = [Profile::Release, Profile::Quick, Profile::Release];
    let [before, quick, after] = profiles.map(|it| build(folder.path(), it).unwrap().wasm);

    assert!(quick.starts_with(b"\0asm") && quick != before);
    assert!(before == after);
}
