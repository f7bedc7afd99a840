//! Notices when a file that a module is built from has been saved.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use walkdir::WalkDir;

/// What is watched in every project. A build that fails says nothing of what it would have read.
const USUAL_PLACES: [&str; 5] = [
    "src",
    "Cargo.toml",
    "package.json",
    "package-lock.json",
    "tsconfig.json",
];
const USUAL_EXTENSIONS: [&str; 5] = ["rs", "toml", "ts", "js", "json"];

pub(super) struct Sources {
    folder: PathBuf,
    /// The files that builds have read.
    inputs: BTreeSet<PathBuf>,
    /// When each file had been saved, as of the last look.
    seen: BTreeMap<PathBuf, Option<SystemTime>>,
}

impl Sources {
    pub(super) fn of(folder: &Path) -> Self {
        Self {
            folder: folder.to_owned(),
            inputs: BTreeSet::new(),
            seen: BTreeMap::new(),
        }
    }

    /// Whether a file has been saved, added or removed since this was last asked.
    pub(super) fn have_changed(&mut self) -> bool {
        let walks = USUAL_PLACES.map(|it| WalkDir::new(self.folder.join(it)));
        let usual = walks
            .into_iter()
            .flatten()
            .flatten()
            .map(|it| it.into_path());
        let is_source = |path: &PathBuf| {
            (path.extension()).is_some_and(|own| USUAL_EXTENSIONS.iter().any(|it| own == *it))
        };
        let files = usual.filter(is_source).chain(self.inputs.iter().cloned());
        let now = files.map(with_time_saved).collect();
        std::mem::replace(&mut self.seen, now) != self.seen
    }

    /// Watches what a build has just read, beside the usual files.
    pub(super) fn watch_also(&mut self, inputs: Vec<PathBuf>) {
        let unseen = inputs.iter().filter(|it| !self.seen.contains_key(*it));
        let unseen = Vec::from_iter(unseen.cloned().map(with_time_saved));
        self.seen.extend(unseen);
        self.inputs.extend(inputs);
    }
}

fn with_time_saved(path: PathBuf) -> (PathBuf, Option<SystemTime>) {
    let saved = fs::metadata(&path).and_then(|it| it.modified()).ok();
    (path, saved)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_outside_the_project_is_watched_once_a_build_has_read_it() {
        let home = tempfile::TempDir::new().unwrap();
        let (project, shared) = (home.path().join("game"), home.path().join("names.txt"));
        fs::create_dir_all(project.join("src")).unwrap();
        fs::write(project.join("src/index.ts"), "").unwrap();
        let file = fs::File::create(&shared).unwrap();
        let mut sources = Sources::of(&project);
        assert!(sources.have_changed());

        sources.watch_also(vec![shared]);
        assert!(!sources.have_changed());
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();

        assert!(sources.have_changed());
        assert!(!sources.have_changed());
    }
}
