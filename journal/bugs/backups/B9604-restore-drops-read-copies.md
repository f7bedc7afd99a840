# B9604. `restore --replace` drops a world's read copies, and does not say so

**Open.** Found by the recorded check of clients at 2f4e801e.

**How it showed.** A world has a read copy, and is restored in place. The command succeeds, and lists what the operator must still do: publish any later fix, and release the outbox. It says nothing of the read copy, which `reprise world list` no longer has.
That was so in three runs of three. A world that needed read copies for its players gets them all back at once, on its three voters.

**The promise.** `docs/operate/fleet.md` says that a read copy "stays listed until you remove it", though it says so of one that dies or lags. No page says that a restore removes it. A rewind, which also replaces a world, "keeps its quota and read copies".

**Cause.** Read. Read copies are listed under the world's id, and the restored world has a new one. Only `crates/cli/src/backup/rewind.rs` notes them and adds them again.

**A fix to try.** Have `--replace` do as the rewind does, or record the read copies with the pending name, so that a restore which is run again has them too.

**Script.** `tests/known-bugs/record-6/restore_drops_read_copies.py`.
