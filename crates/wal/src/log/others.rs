//! Tells the log's own dead segments from another log's, which someone has put into the folder.

use reprise_types::FoundingId;

use super::OpenError;
use super::format::{Lineage, segment_name};
use super::replay::Replay;
use super::scan::Scanned;
use crate::{Folder, Owner};

/// Which of the files `unused` begin soundly, though no segment of this log vouches for them.
///
/// If one is of another cluster, node or founding, so may the snapshots be, and the folder is refused.
pub(super) fn find(
    folder: &dyn Folder,
    (owner, founding): (Owner, Option<FoundingId>),
    chain: &[Scanned],
    unused: impl DoubleEndedIterator<Item = u64>,
) -> Result<Vec<String>, OpenError> {
    let mut own: Lineage = chain
        .iter()
        .filter_map(Scanned::lineage)
        .flatten()
        .collect();
    let mut others = Vec::new();
    for number in unused.rev() {
        let name = segment_name(number);
        let segment = match Scanned::read(folder, owner, number) {
            Ok(segment) => segment,
            Err(OpenError::Io(error)) => return Err(error.into()),
            Err(_) => return Err(OpenError::Mixed(name)),
        };
        let Some(extent) = segment.previous.and(segment.extent()) else {
            continue;
        };
        if own.get(&number).is_some_and(|it| it.first == extent.first) {
            own.extend(segment.lineage().into_iter().flatten());
            continue;
        }
        let mut replay = Replay::default();
        replay.segment(&segment);
        if (replay.contents.founding).is_some_and(|it| Some(it) != founding) {
            return Err(OpenError::Mixed(name));
        }
        others.push(name);
    }
    Ok(others)
}

/// Renames these files, so that the log neither reads nor removes them. Returns their new names.
pub(super) fn set_aside(
    folder: &dyn Folder,
    names: Vec<String>,
    nonce: u64,
) -> Result<Vec<String>, OpenError> {
    let rename = |name: String| {
        let aside = format!("other-{nonce:016x}-{name}");
        folder.rename(&name, &aside)?;
        Ok(aside)
    };
    names.into_iter().map(rename).collect()
}
