//! What a founder remembers of its cluster outside its data folder.
//!
//! Founders on empty folders may be new, or may have lost their disks, or not yet have mounted them. So each
//! keeps a note of its founding, and takes part in another only if the operator names the one to give up.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use reprise_types::{ClusterId, FoundingId, NodeId};

use super::mark_path;

/// When founders that are all empty may found the cluster.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Found {
    /// Unless this one has a note of a founding.
    First,
    /// Not even without a note, which a new machine lacks.
    Never,
    /// Also in place of this founding. The next has another id, so the word is used up.
    InPlaceOf(FoundingId),
}

impl FromStr for Found {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "first" => Ok(Self::First),
            "never" => Ok(Self::Never),
            id => (parse_id(id).map(Self::InPlaceOf))
                .ok_or("write `first`, `never`, or the id of the founding to give up"),
        }
    }
}

fn parse_id(text: &str) -> Option<FoundingId> {
    u64::from_str_radix(text.trim(), 16).ok().map(FoundingId)
}

/// A founder's note in one folder.
pub fn note_path(folder: &Path, cluster: ClusterId, node: NodeId) -> PathBuf {
    mark_path(folder, cluster, node).with_extension("founding")
}

/// A node's notes, and the operator's word.
#[derive(Clone)]
pub struct FoundingNotes {
    /// The operator's word.
    pub found: Found,
    /// Where the notes are. The first that exists counts.
    pub paths: Vec<PathBuf>,
}

impl FoundingNotes {
    /// Why this node may not found the cluster, if it may not.
    pub(crate) fn objection(&self) -> Option<String> {
        let word = match (self.paths.iter().find_map(|it| read(it)), self.found) {
            (None, Found::Never) => "first".to_owned(),
            (Some(id), found) if found != Found::InPlaceOf(id) => id.to_string(),
            _ => return None,
        };
        Some(format!(
            "every founder's data folder is empty, but the cluster may have been founded before. Bring back \
             its disks or its other nodes. To found it with no worlds, start each founder once with \
             `--found {word}`"
        ))
    }

    pub(crate) fn keep(&self, id: FoundingId) {
        for path in self.paths.iter().filter(|it| read(it) != Some(id)) {
            if let Err(error) = write(path, id)
                && self.found != Found::Never
            {
                let path = path.display();
                tracing::warn!("cannot write {path}: {error}; from now on, give `--found never`");
            }
        }
    }
}

/// A note that cannot be read still says that there has been a founding.
fn read(path: &Path) -> Option<FoundingId> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        text => Some((text.ok().and_then(|it| parse_id(&it))).unwrap_or(FoundingId::UNNAMED)),
    }
}

fn write(path: &Path, id: FoundingId) -> io::Result<()> {
    let draft = std::path::absolute(path)?.with_extension("founding.new");
    let mut file = File::create(&draft)?;
    writeln!(file, "{id}")?;
    file.sync_all()?;
    fs::rename(&draft, path)?;
    File::open(draft.parent().expect("a file is in a folder"))?.sync_all()
}
