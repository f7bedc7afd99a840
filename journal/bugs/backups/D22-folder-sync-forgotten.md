# D22. An archive in a folder counted a file as safe whose sync had failed

**How it showed.** One sync of `packs/` failed. Manifests were then written and the alarm ended, but that folder was never synced, so a power cut could take every piece.

**Cause.** A retry found that the folder existed, and did not sync its parent. A file that was listed was taken to be durable.

**Fix.** The folder is now our own code (`server/src/bucket/folder.rs`). Every write, removal and listing of files syncs each level up to the root before it returns.

**Test.** `a_sync_that_failed_is_made_again_…`, in that file.

**Cost.** Up to five syncs of a folder for each such request, on the archive's own threads.
