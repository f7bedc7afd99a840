# Lending only what is proven

## The problem

A snapshot is how one copy's state reaches another. If the lender has gone astray and has not been caught, the
borrower catches its fault, and the two outvote the sound third. Five fixes had each closed one way in
([simulator-bugs.md](../runs/simulator-bugs.md): 5, 6, 10, seeds 21953 and 7857), and each had added a flag: a snapshot could
be agreed, fresh, proven earlier or presumed, and was lent according to whether the asker was desperate and the
lender disputed or out of hope. Two ways in were still known, and seed 46632 waited for ever.

Every exception had one of two causes. A copy forgot at a restart which snapshot was proven, and had to guess.
Or a proven one existed, but the borrower's log began after it.

## Options

Only the last was built.

1. **Lend anything, and count the borrower's hashes as the lender's.** It never waits. But the borrower still answers
   wrongly, and when the third copy returns it is one word against one, with no one left to ask.
2. **A copy without a snapshot wipes itself** and catches up as a suspect. It throws away acknowledged entries over what
   may be one failed read, and then needs both peers.
3. **Record the proof, and let a log grow backwards.** Every sound copy holds a proven snapshot and a log that goes on from
   it, and those two are all that a peer ever needs.

## The rule

*A copy takes from a peer only a proven snapshot, and runs the rest of the log itself.*

The proof is the manifest's name, so it is atomic and goes along with a transfer. The entries between the lender's snapshot
and the borrower's log are recalled, and logged as `Earlier`. The flags went, and so did the "encore", in which a stopped
copy ran up to a poison input again to make a snapshot for a peer. The simulator's check that a log is given up only for a
proven snapshot had five excuses, and now has none.

One exception is inherent: a copy that has stopped at an input takes any snapshot from beyond it, since a fixed binary on
one voter is promised to be enough. One conflict is real: the lender has lost its proven snapshot, the borrower is behind, and
the third is away. The world now waits there and says so, and `--vouch` ends the wait.

## A wrong diagnosis

Seed 46632 had been put down as the price of safety: "the sound one has no proven snapshot that will do". Its trace says
otherwise. The sound copy had a proven one at entry 11. The suspect had first heard from the stalled copy, whose log began at
12, and asked for 12 or later for ever. A copy that is behind now settles for either peer's base. At `cda2c12` with only that
change, the run is the same to the byte until a second into the calm, and then heals. It was planted as `insist-on-one-log`.
Since a primary recalls entries for a peer that lags, 12,000 seeds no longer notice that bug, so a unit test keeps watch instead.

Seed 9593 was not run again at its commit. Its cause was that a log could not be extended backwards. A new fault, which takes
all of a node's snapshots and is often aimed at a voter during a poison input, needs just that: `never-recall-entries`.

## What the simulator said

One seed in the first 30,000 failed (26957). A copy whose snapshots were all damaged recalled its whole log and replayed it, and so counted as repaired,
while those entries had yet to be flushed. A state now waits for that flush. Seed 671, once there was a fleet, found a copy starting its log
again from its own proven snapshot before it had read the packs, one of which was missing. That now waits for the load.

## Read copies and poison

A read copy with a fixed binary could run and show an input, and be removed before it could object to failing it. We thought of
keeping removed copies in the directory until they had said how far they came. But a dead one never says, so an operator must
still be able to waive it, and the gap is back. Instead a read copy runs an entry only once a voter that serves has run it. That costs its
players the time that the primary takes to execute, and one small message for each of the primary's batches; neither has been
timed. In return no read copy has to consent, and three special cases went.

A bare "I have run this far" would not do: a read copy that is catching up could run a condemned input before it read the motion. So
the message also says how far the log must have been read.

| Planted bug | Seeds to catch it |
|---|---|
| `lend-unproven-snapshot` | 9 |
| `serve-ahead-of-voters` | 205 (it had been 1 in 20,000) |
| `never-recall-entries` | 568 |
| `insist-on-one-log` (since replaced by a unit test) | 1,537 |

## Two smaller things in the snapshot's files

**A repair whose sync failed** read well until the next power cut, and no later sync could tell. Now a damaged snapshot's manifest is removed before any
of its blocks is mended, so it exists again only when the whole transfer is durable.

**A forged snapshot** could decompress to any size. A cap on the total would have been a cap on worlds, so the bound is a ratio: no block
may grow more than 64 times, the writer pads those that would, and no two blocks overlap. We had assumed that none ever did. The
simulator found 31 seeds in 2,000 where they do: a table with two identical indexes used the same blocks for both.
