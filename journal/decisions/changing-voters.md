# Changing a world's voters

*Superseded by [voters are lives](lives.md).*

## The problem

Three founders voted in every world. A fleet needs each world to have its own three, and to change
them under load. Raft knows how. But Raft assumes that no disk forgets, and we promise to survive one
that does ([old disks](old-disks.md)): a suspect asks *both* other voters before it votes again. Once
voters change, a suspect has also forgotten who those are.

None of the options below was built but the last. Each fell to a counter-example on paper, and the
simulator was then set on what was left. S is the suspect, C leaves and D joins.

## Options

1. **Let the directory say who votes.** Then a reboot needs the directory, which must be off a world's
   path, and the directory's own voters need another answer anyway.
2. **The `raft` crate's configuration changes**, which take effect when they are applied. A log then
   does not say whom its copy has counted on: that depends on a commit index which we write lazily. We
   change voters on append, as the thesis does, and use only the crate's quorum arithmetic.
3. **Add D, then remove C.** In a repair C is dead, so the four voters need all of S, B and D. A joint
   configuration needs only the two who stay.
4. **Joint consensus, as in the paper.** The first design, and unsafe here. S leads, sends the joint
   entry to D alone, votes for D in epoch 5, and is rolled back. It asks B and C, who have heard of
   neither D nor epoch 5, and so votes for B in epoch 5. C's vote then elects D. The mirror image, with
   C as the forgotten candidate, comes at the end of the move.
5. **Joint, with voters refusing candidates whom their own logs do not name.** Safe, and it deadlocks
   with only S down, when D has the best log and C lacks the joint entry.
6. **Four rosters: announced, joint, farewell, stable.** A node is named by a *committed* roster before
   it can stand and after it last could. So the rule for a suspect stays one sentence: ask everyone
   whom the best log's roster names. It costs two more commits a move.

## What else it took

- **The leaver is sent nothing until its farewell is committed.** With that entry it cannot stand, and
  if the primary then died it would refuse its vote to all who can. The thesis lets it stand. Here that
  brings back the second counter-example of option 4.
- **Read copies became suspects too.** "No one relies on what a copy without a vote remembers" was true
  only while no copy could have forgotten being a voter. But a repair's newcomer cannot hear from all
  three, since one is dead. A copy that the best roster does not name needs only a quorum's word.
- **Tombstones.** A node that drops a copy keeps its epoch and last roster, and answers suspects with
  them. If it loses that disk too, the directory's roster stands in.
- **The directory never cancels a move by itself.** It might tell D to drop its copy just as a primary
  with an older listing seats D. So orders are numbered, a roster records the last one carried out, and
  copies are released only when the world reports the current order done. Calling a move off is
  another order. D volunteers only for an order that it has seen.
- **Each step waits until the primary has executed the one before.** C may be the only copy that ran a
  poison input and showed it to a player. Someone who ran it must stay, to object to failing it.
- **A committed roster may be learned from anyone**, ahead of the log: a snapshot, a peer, the directory,
  or for the directory itself any ping. A primary that learns one steps down first, or it would count
  old acknowledgements in a new way.

## Under load

Six real nodes had 24 worlds, and five of them were drained and resumed in turn, which ordered 130
moves. Meanwhile eight threads sent 60,036 calls and queries over HTTP to nodes at random, with no
retries. All were answered 200, after one redirect at most. `crates/cli/tests/cluster/fleet.rs` does the
like with players on WebSockets, and checks every answer.

## Wrong guesses

- **A log's first record for a world must be its standing.** We wrote the founders' roster first. A
  crash then left a world with no standing, which reads as trusted: 19 of the first 400 seeds broke
  promise 10.
- **An old listing can safely add copies, since at worst they are dropped.** Not for a world that has
  been deleted. Three nodes that had each lost a disk replayed the directory, each began the world again
  with its founding roster, and they heard from each other and elected a primary in epoch 1 (seed 2289
  at "Give no copy to a node whose disk is full"). Deletion is for ever, so even an old listing is right
  about it: the copy now goes at once, and leaves a roster with no voters.
- **A node can wait for its directory before it says "I have no copy".** If its disk has stalled it
  waits for ever, and so do the suspects who ask (seeds 3611 and 4250, same commit). It now speaks at
  once of any world newer than the newest in its log, and leaves a tombstone for the newest in the
  directory at each start, so that this is safe.
- **The directory is a world like any other.** It has no rows for its copies, since every node has one.
  So a joiner whose order had been countermanded looked free, was retired, and was then seated (seed
  3754 at "Let a node whose disk has stalled speak of worlds newer than any it has known").

Those seeds were diagnosed from their traces at the commits named. The fixes change what a run does, so
that the seeds pass afterwards shows little. [The simulator's list](../runs/simulator-bugs.md) has the others that it found.
