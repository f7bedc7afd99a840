# N60. Entries from before a hole gave a new life of the archive a gap

**How it showed.** In seed 5004503 a loss was accepted, so the world began a new life in its archive. That had entries 1 to 3, lacked 4 and 5, and went on from a snapshot. No entry was lost, since the earlier life had them.

**Cause.** One voter's disk had been put back from an image in which damage had left a hole in its log. It sent the entries from before that hole to the new life. The
other voters had dropped the hole's entries, because the earlier life had them. A life that has entry 1 is taken to begin there, so this one had a gap.
By the code, it could also have raised `ArchiveGap` until its first snapshot came.

**Fix.** Such a copy does not send entry 1 to a later era's life, if an earlier era's has those entries or has let them expire. The life then begins with a snapshot, as BACKUPS.md says.
The other entries are sent as before, since they may lie beyond that snapshot.

**Tests.** `a_later_life_does_not_begin_with_a_piece_of_what_an_earlier_one_has` and `it_is_sent_all_that_the_earlier_one_lacks`, in `archivist/salvage.rs`.

**Cost.** A few listings for each earlier era, when a copy with such a hole sends the start of a world's log.
