//! Copies the Rust samples out of the manual, so that `src/lib.rs` can compile them.

use std::path::Path;
use std::{env, fs};

const PAGES: [(&str, &str); 4] = [
    ("outside", "docs/guide/outside.md"),
    ("readme", "README.md"),
    ("modules", "docs/guide/modules.md"),
    ("upgrades", "docs/guide/upgrades.md"),
];

fn main() {
    let out = env::var("OUT_DIR").unwrap();
    for (name, page) in PAGES {
        let page = Path::new("../..").join(page);
        println!("cargo::rerun-if-changed={}", page.display());

        let text = fs::read_to_string(&page).unwrap();
        let blocks = text.split("```rust\n").skip(1);
        let samples = blocks.map(|rest| rest.split_once("```").unwrap().0);
        let code: String = samples.map(as_items).collect();
        assert!(!code.is_empty(), "{} has no sample", page.display());
        fs::write(format!("{out}/{name}.rs"), code).unwrap();
    }
}

/// A sample is either items or statements. A test is only compiled, since its steps are left out.
fn as_items(sample: &str) -> String {
    if sample.starts_with("use ") || sample.starts_with("#[") {
        return sample.replace("#[test]\n", "");
    }
    format!("const _: fn(&mut Tx, String) -> Result = |tx, text| {{\n{sample}Ok(())\n}};\n")
}
