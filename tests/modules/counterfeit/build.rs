//! Copies Lanternfall's source, and plants the bug in the copy.

use std::path::{Path, PathBuf};
use std::{env, fs, io};

const ORIGINAL: &str = "../../../examples/lanternfall/src";

/// `offer` takes the item out of the seller's own pack, and forgets to ask whether it was there.
const EDITS: [(&str, &str); 2] = [
    (
        ".get(item).filter(|item| item.owner == seller)",
        ".get(item)",
    ),
    (
        "tx.item().delete(item.id);",
        "if item.owner == seller { tx.item().delete(item.id); }",
    ),
];

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed={ORIGINAL}");
    let copy = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets it"));
    for file in fs::read_dir(ORIGINAL)? {
        let name = file?.file_name();
        // A file that is included may not document its parent.
        let mut source = fs::read_to_string(Path::new(ORIGINAL).join(&name))?.replace("//!", "//");
        for (sound, buggy) in EDITS.iter().filter(|_| name == "market.rs") {
            assert!(source.contains(sound), "`offer` no longer says `{sound}`");
            source = source.replace(sound, buggy);
        }
        fs::write(copy.join(name), source)?;
    }
    Ok(())
}
