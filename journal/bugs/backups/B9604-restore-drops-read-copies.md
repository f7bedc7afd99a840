# B9604. `restore --replace` drops a world's read copies, and does not say so

**Fixed.** Found by the recorded check of clients at 2f4e801e.

**How it showed.** A world has a read copy, and is restored in place. The command succeeds, and lists what the operator must still do: publish any later fix, and release the outbox. It says nothing of the read copy, which `reprise world list` no longer has.
That was so in three runs of three. A world that needed read copies for its players gets them all back at once, on its three voters.

**The promise.** `docs/operate/fleet.md` says that a read copy "stays listed until you remove it", though it says so of one that dies or lags. No page says that a restore removes it. A rewind, which also replaces a world, "keeps its quota and read copies".

**Cause.** Read copies are listed under the world's id, and the restored world has a new one. Only `crates/cli/src/backup/rewind.rs` notes them and adds them again.

**Fix.** `--replace` notes the old world's read copies, and adds them to the new one by the code that a rewind uses.

**Cost.** They are not in the record, which would need a new form of its terms. So a run that is cut short before it creates the world leaves them to be added by hand.

**Test.** `restore_checks::a_world_that_is_replaced_keeps_its_read_copies`.
