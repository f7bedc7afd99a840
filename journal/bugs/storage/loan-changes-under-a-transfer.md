# A peer was sent pieces of another snapshot with the same index

**Found by** the gate's seed 98 at 7c1f4f89, which the changes since 2f4e801e had reshuffled. The code of loans was as at 2f4e801e.

**How it showed.** After a quarantine, a node reported a damaged snapshot, although no fault had touched one: "piece 1 arrived with the wrong checksum". The checksum kept the piece out, so the cost was a false alarm and a wait before the next try.

**Cause.** A peer asks for pieces by a snapshot's index alone, and a node has one loan for each index. An offer replaced that loan even if it was of another snapshot with the same index, and a peer that was fetching the first got pieces of the second.
The trace does not show the offers, so this was read from the code. The fix acts only at such a replacement, and the seed then passed.

**Options.** Naming the manifest in each request would be exact, but is a new message between peers. Keeping both loans would let a failed read of the old one mark the new one as damaged.

**Fix.** A loan knows who has been offered it. When another snapshot takes its index, they are told that it is withdrawn, and its reads are dropped.

**Left.** If that word is lost with a link, the checksum still catches the piece.

**Test.** `a_snapshot_is_withdrawn_from_those_who_are_fetching_it_when_another_takes_its_index`, beside the code. That seed also failed without the fix and passed with it. `--coverage` counts the path.

**Cost.** A set of peers for each loan.
