//! Each folder of the crate uses only those below it, so that any one can be read without those above.

use std::fs;
use std::path::{Path, PathBuf};

const LAYERS: [&str; 9] = [
    "peers",
    "host",
    "fleet",
    "commit",
    "outside",
    "state",
    "backup",
    "copy",
    "replicator",
];

fn files_in(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries
            .flat_map(|it| files_in(it.unwrap().path()))
            .collect(),
        Err(_) => vec![path],
    }
}

#[test]
fn no_folder_uses_one_above_it() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    for (level, layer) in LAYERS.iter().enumerate() {
        for file in files_in(source.join(layer)) {
            let text = fs::read_to_string(&file).unwrap();
            for line in text.lines().filter(|it| !it.trim_start().starts_with("//")) {
                let uses = |above: &&&str| line.contains(&format!("crate::{above}"));
                let above = LAYERS[level + 1..].iter().find(uses);
                assert_eq!(above, None, "{}: {line}", file.display());
            }
        }
    }
}
