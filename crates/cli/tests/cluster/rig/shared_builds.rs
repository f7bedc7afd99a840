//! What many tests need built, although each has a process of its own.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{env, process};

/// A folder that `build` has filled, once for all the tests of this run. They must not change it.
pub(crate) fn built_once(name: &str, build: impl FnOnce(&Path)) -> PathBuf {
    let run = env::var("NEXTEST_RUN_ID").unwrap_or_else(|_| process::id().to_string());
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("shared/{run}/{name}"));
    fs::create_dir_all(folder.with_file_name("")).unwrap();
    let lock = File::create(folder.with_extension("lock")).unwrap();
    lock.lock().unwrap();

    let finished = folder.with_extension("finished");
    if !finished.exists() {
        _ = fs::remove_dir_all(&folder);
        build(&folder);
        File::create(finished).unwrap();
    }
    folder
}
