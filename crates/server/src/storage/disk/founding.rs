//! What a founder remembers of its cluster outside its data folder.
//!
//! Founders on empty folders may be new, or may have lost their disks, or not yet have mounted them. So each
//! keeps a note of its founding, and `reprise cluster init` is refused while one exists, unless it has `--replace`.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use reprise_types::{ClusterId, FoundingId, NodeId};

use super::mark_path;

/// A founder's note in one folder.
pub fn note_path(folder: &Path, cluster: ClusterId, node: NodeId) -> PathBuf {
    mark_path(folder, cluster, node).with_extension("founding")
}

/// Where a founder keeps its notes.
#[derive(Clone)]
pub struct FoundingNotes(pub Vec<PathBuf>);

impl FoundingNotes {
    /// A note that cannot be read still says that there has been a founding.
    pub(crate) fn exist(&self) -> bool {
        let is_absent = |path| fs::metadata(path).is_err_and(|it| it.kind() == ErrorKind::NotFound);
        !self.0.iter().all(is_absent)
    }

    /// A folder may be read-only. A founder with no note still founds nothing by itself.
    pub(crate) fn keep(&self, id: FoundingId) {
        let is_current =
            |path| fs::read_to_string(path).is_ok_and(|it| it.trim() == id.to_string());
        for path in self.0.iter().filter(|&it| !is_current(it)) {
            if let Err(error) = write(path, id) {
                tracing::info!("cannot note the founding in {}: {error}", path.display());
            }
        }
    }
}

fn write(path: &Path, id: FoundingId) -> io::Result<()> {
    let draft = std::path::absolute(path)?.with_extension("founding.new");
    let mut file = File::create(&draft)?;
    writeln!(file, "{id}")?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    reprise_os::fs::sync_folder(draft.parent().expect("a file is in a folder"))
}
