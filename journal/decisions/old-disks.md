# A disk that has forgotten

*Superseded by [voters are lives](lives.md).*

## The problem

A and B acknowledge an entry while C is down. A comes back from yesterday's image, which passes
every checksum, and elects C. The entry is gone, after the failure of one machine. Raft assumes that
this cannot happen, and the `raft` crate panics if it sees it.

## Options

1. **Say that operators must not do that.** It is what most systems say. It breaks promise 10.
2. **Rejoin under a new id**, as a learner. It needs the node to *know* that it forgot, and a
   majority to change the membership, which three nodes after a power cut do not have.
3. **Vote with a floor.** Ask both peers for their last entry, then join at once but refuse any
   candidate whose log is worse than the best of those. It needs no new way to move entries, and we
   believe it is safe. But the copy would vote before it had caught up, and the promise says otherwise.
4. **Ask both peers, fetch the best log, then join.**

## Decision

The fourth (`replicator/suspect.rs`). Every restart is suspect unless a mark in shared memory proves
that the log is whole, so a plain restart needs no one, and a reboot needs both peers.

Two things were not in the first sketch:

- **The copy's own past can reach its peers late.** It may have stood in an epoch that no peer had
  heard of when it asked them, with its requests still in the network. So a link belongs to one pair
  of processes. A peer believes a new process only when it echoes a challenge, and changes the
  challenge each time, so an older process can never be believed again (`replicator/peers.rs`).
- **A new world looks just like a wiped one.** Treating it as suspect would mean that no world can be
  created while a node is down. The directory's row for a world lists the processes that were alive
  at its creation. A process that finds itself there is older than the world, and has forgotten nothing.

## What it costs

With one machine gone for good and another rebooted, the world waits, and its status says for whom.
An operator can start the node with `--vouch`.
