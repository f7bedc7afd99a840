//! The recordings in `tests/old-data`, each of which a released version wrote.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::Value as Json;
use tempfile::TempDir;

/// The world that went through every revision.
pub(crate) const WORLD: &str = "realm";

/// One recording, unpacked.
pub(crate) struct Release {
    pub(crate) name: String,
    /// What the release itself answered.
    pub(crate) expected: Json,
    folder: TempDir,
}

impl Release {
    pub(crate) fn all() -> Vec<Self> {
        let home = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/old-data");
        let files = fs::read_dir(&home)
            .unwrap()
            .map(|it| it.unwrap().file_name());
        let names = files.filter_map(|it| Some(it.to_str()?.strip_suffix(".tar.zst")?.to_owned()));
        let releases = Vec::from_iter(names.map(|name| Self::unpack(&home, name)));
        assert!(releases.len() >= 3, "a recording is missing");
        releases
    }

    fn unpack(home: &Path, name: String) -> Self {
        let folder = TempDir::new().unwrap();
        let mut tar = Command::new("tar");
        tar.args(["--no-same-owner", "-xf", "-", "-C"])
            .arg(folder.path());
        let mut tar = tar.stdin(Stdio::piped()).spawn().unwrap();
        let packed = File::open(home.join(format!("{name}.tar.zst"))).unwrap();
        zstd::stream::copy_decode(packed, tar.stdin.take().unwrap()).unwrap();
        assert!(tar.wait().unwrap().success());

        let expected = fs::read(home.join(format!("{name}.json"))).unwrap();
        Self {
            name,
            expected: serde_json::from_slice(&expected).unwrap(),
            folder,
        }
    }

    /// The other worlds that it has, each with a `table` and the `rows` that the release gave for it.
    pub(crate) fn others(&self) -> impl Iterator<Item = (&str, &Json)> {
        let others = self.expected["others"].as_array().into_iter().flatten();
        others.map(|it| (it["world"].as_str().unwrap(), it))
    }

    pub(crate) fn path(&self, inner: &str) -> PathBuf {
        self.folder.path().join(inner)
    }

    pub(crate) fn data_folders(&self) -> [PathBuf; 3] {
        ["cluster/a", "cluster/b", "cluster/c"].map(|it| self.path(it))
    }
}
