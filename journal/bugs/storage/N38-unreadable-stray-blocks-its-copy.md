# N38. A stray snapshot with a bad sector kept its copy from being made again

**How it showed.** By reading. A node had lost a world's log and kept its snapshots, and one manifest had a bad sector. The sweep of those files failed, and was
tried again for ever. Until it ends, the node can have no new copy of that world.

**Cause.** The sweep passed over a manifest that was damaged, and took one that was unreadable for a failure of the moment.

**Fix.** Such a snapshot may be the last of its world, and the sector may yet be read. So the manifest is set aside unread, with every pack that it could name
(`Aside::take_strays`). Its epoch is not known, and is given as 0.

**Test.** `a_stray_whose_manifest_cannot_be_read_is_set_aside_whole`, in `crates/disk/tests/snapshot/faults.rs`.

**Cost.** The room for those packs, until an operator removes them, even if the world had no more need of them.
