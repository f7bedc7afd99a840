//! Builds games that keep some of their code in other crates.

use std::fs;
use std::path::Path;

use reprise_builder::{Profile, build, build_module};
use tempfile::TempDir;

fn write_crate(folder: &Path, rest_of_manifest: &str, source: &str) {
    let name = folder.file_name().unwrap();
    let manifest = format!("[package]\nname = {name:?}\nedition = '2024'\n{rest_of_manifest}");
    fs::create_dir_all(folder.join("src")).unwrap();
    fs::write(folder.join("Cargo.toml"), manifest).unwrap();
    fs::write(folder.join("src/lib.rs"), source).unwrap();
}

/// The game uses `prices`, which uses `rates`. Both lie beside it, and a build script writes some of `rates`.
fn checkout() -> TempDir {
    const GAME: &str = r#"
        #[unsafe(no_mangle)]
        pub extern "C" fn price(level: usize) -> usize { prices::price(level) }
    "#;
    const PRICES: &str = "pub fn price(level: usize) -> usize { rates::rate(level) / level }";
    const RATES: &str = r#"
        include!(concat!(env!("OUT_DIR"), "/base.rs"));
        pub fn rate(level: usize) -> usize { [3, 5][level] * base(level) }
    "#;
    const SCRIPT: &str = r#"fn main() {
        let source = "fn base(level: usize) -> usize { 7 / level }";
        std::fs::write(std::env::var("OUT_DIR").unwrap() + "/base.rs", source).unwrap();
    }"#;
    let root = TempDir::new().unwrap();
    let [game, prices, rates] = ["game", "prices", "rates"].map(|it| root.path().join(it));
    write_crate(&game, "[dependencies]\nprices.path = '../prices'", GAME);
    write_crate(&prices, "[dependencies]\nrates.path = '../rates'", PRICES);
    write_crate(&rates, "", RATES);
    fs::write(rates.join("build.rs"), SCRIPT).unwrap();
    root
}

#[test]
fn crates_outside_the_workspace_build_to_the_same_bytes_in_any_folder() {
    let [first, second] = [(); 2].map(|()| build_module(checkout().path().join("game")).unwrap());

    assert!(first == second);
}

#[test]
fn a_crates_symbols_do_not_depend_on_its_folder() {
    const GAME: &str = r#"
        #[unsafe(no_mangle)]
        pub static COIN: std::any::TypeId = std::any::TypeId::of::<prices::Coin>();
    "#;
    let [first, second] = [(); 2].map(|()| {
        let (root, uses) = (
            TempDir::new().unwrap(),
            "[dependencies]\nprices.path = '../prices'",
        );
        write_crate(&root.path().join("game"), uses, GAME);
        write_crate(&root.path().join("prices"), "", "pub struct Coin;");
        build_module(root.path().join("game")).unwrap()
    });

    assert!(first == second);
}

#[test]
fn a_quick_build_has_the_declarations_of_a_library_that_nothing_calls() {
    const RULES: &str = r#"
        pub mod bans {
            use reprise_module::prelude::*;

            #[reducer(connect)]
            pub fn arrive(_: &mut Tx) -> Result { bail!("the game is closed") }
        }
    "#;
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let sdk = repository.join("sdk/module");
    let uses_sdk = format!("[dependencies]\nreprise-module.path = {sdk:?}\n");
    let root = TempDir::new().unwrap();
    let game = root.path().join("game");
    let uses_both = format!("{uses_sdk}rules.path = 'rules'\n[workspace]");
    write_crate(&game, &uses_both, "pub use rules::*;");
    write_crate(&game.join("rules"), &uses_sdk, RULES);
    fs::copy(repository.join("Cargo.lock"), game.join("Cargo.lock")).unwrap();

    let wasm = build(&game, Profile::Quick).unwrap().wasm;

    assert!(String::from_utf8_lossy(&wasm).contains("the game is closed"));
    assert!(wasm.len() < 1 << 20, "it has {} bytes", wasm.len());
}
