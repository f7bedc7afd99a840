//! Whether a founder has moved.
//!
//! Its `--member` says only how it reaches itself, which need not be how others do. So it tells the cluster
//! that address only once it has changed.

use std::fs;
use std::path::Path;

const FILE: &str = "first-address";
/// What the file holds from the first move on, so that a move back counts as one too.
const MOVED: &str = "moved";

/// The file is only a hint, so a disk that cannot take it keeps no node from starting.
pub(super) fn has_moved(data: &Path, address: &str) -> bool {
    let first = fs::read_to_string(data.join(FILE)).unwrap_or_default();
    let has_moved = !first.is_empty() && first != address;
    let text = if has_moved { MOVED } else { address };
    if first != text {
        let made = std::path::absolute(data).and_then(|it| reprise_server::create_durably(&it));
        _ = made.and_then(|()| fs::write(data.join(FILE), text));
    }
    has_moved
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_founder_has_moved_from_its_first_change_of_address_on() {
        let folder = tempfile::tempdir().unwrap();
        let starts = ["a:1", "a:1", "b:1", "b:1", "a:1"].map(|it| has_moved(folder.path(), it));
        assert_eq!(starts, [false, false, true, true, true]);
    }
}
