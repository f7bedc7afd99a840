//! The modules that are kept for the simulator must not fall behind their sources.

use std::fs;
use std::path::{Path, PathBuf};

use reprise_builder::bundled_module;
use reprise_sim::workloads::modules;

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const KEPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/modules");

#[test]
fn the_kept_modules_were_built_from_the_present_sources() {
    let built_from = fs::read_to_string(format!("{KEPT}/sources")).unwrap();

    assert_eq!(built_from, digest_of_sources(), "run ./x sim-modules");
}

#[test]
#[ignore = "it is what `./x sim-modules` runs"]
fn build_them_again() {
    for (name, _) in modules::ALL {
        let mut module = bundled_module(name).unwrap();
        blank_registries(&mut module);
        fs::write(format!("{KEPT}/{name}.wasm"), module).unwrap();
    }
    fs::write(format!("{KEPT}/sources"), digest_of_sources()).unwrap();
}

/// A dependency's panics name the registry that it came from, which may be someone's own mirror.
fn blank_registries(module: &mut [u8]) {
    const FOLDER: &[u8] = b"registry/";
    for start in FOLDER.len()..module.len() {
        if module[..start].ends_with(FOLDER) {
            let name = module[start..].iter_mut().take_while(|it| **it != b'/');
            name.for_each(|it| *it = b'-');
        }
    }
}

/// Of the games, and of the SDK that they are written with.
fn digest_of_sources() -> String {
    let games = modules::ALL
        .iter()
        .flat_map(|(name, _)| [format!("examples/{name}"), format!("tests/modules/{name}")]);
    let mut digest = blake3::Hasher::new();
    for package in games.chain(["sdk/module".into(), "sdk/macros".into()]) {
        for file in files_in(&Path::new(REPOSITORY).join(package).join("src")) {
            digest.update(&fs::read(file).unwrap());
        }
    }
    format!("{}\n", digest.finalize())
}

fn files_in(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else {
        let is_rust = path.extension().is_some_and(|it| it == "rs");
        return Vec::from_iter(is_rust.then(|| path.to_owned()));
    };
    let mut files: Vec<_> = (entries.flat_map(|it| files_in(&it.unwrap().path()))).collect();
    files.sort();
    files
}
