# K23. A log file of an abandoned history passed for the next one

**How it showed.** A node was put back to a copy of its folder, and went on. Later one log file was replaced by the abandoned one of that name,
with its end unreadable. The node ran the abandoned entries as its own.

**Cause.** Only the chain of checksums tied a segment to the next. Where damage had broken it, the frames before the break were taken on trust.

**Fix.** Every recap of everything opens with a `Lineage`: for each earlier segment that is still needed, the checksum of its first frame and the
sequence of its last. A head always has such a recap. A segment that the chain does not reach is read only as far as that vouches for it, and
the rest is a hole like any other. The last sequence matters when the copy was made while the file was being written.

**Test.** `a_file_of_an_abandoned_history_does_not_pass_…` and `what_an_abandoned_history_added_to_a_file_…`, in `crates/disk/tests/log/damage.rs`.

**Cost.** A new kind of item in format 5, of about 15 bytes for each live segment. The first start on a folder of format 4 has no lineage to go by.
