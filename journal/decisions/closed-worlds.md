# A fork is closed to players

**The problem.** A fork for staging accepted every live player's token, and any guest. It has the live rows, and is where a studio tries unreleased code and looser rules.
**The choice.** The directory lists the worlds that are closed. A fork is created closed, and a restore is not.

## Where the fact is kept

| | Why not, or why |
|---|---|
| In the module's `connect` | A fork runs the live world's module, which cannot know that it is a fork |
| In the world's own state | It would travel with the archive, which is its one advantage. But a world sees only an identity and never a token's claims, and each query would have to ask the executor |
| In the directory by name, as quotas are | A later world of the name would be closed by surprise, and a studio that forks a world for each match would grow the directory for ever |
| **In the directory by id** | Chosen. Every gateway has it to hand, and the row goes with the world |

## What had to be atomic

Creating a world and then closing it leaves a gap: a node that hears the first and is then cut off from the directory still gets the world's rows by its log, and serves them.
So one call creates the world and closes it. That call leaves a world that already has the name alone, or a race could close a live one.

A player's request was checked once, before its world was looked up. On a node that had yet to hear of the fork there was nothing to refuse, and the node then caught up and answered.
A player is now checked at every step. The planted bug `check-a-player-once` puts that back, and the scenario `closed_world_is_news_to_a_node` catches it.
A node also catches up before it refuses, so `world open` holds everywhere as soon as it returns.

## Who gets in

Administrators' tokens, the world's testers, and any token that names the world in full. A pattern does not count, since `ember*` was written before `ember-staging` existed.
So a studio whose matchmaker forks a template, and names the match in each token, has nothing to change. One that relies on guests or on patterns adds `--open`.

A restore is open, unless the archive says that the world was closed, or the cluster has a closed world of the old or the new name.

A rewind first took the access back from its spare, so that its file kept its format. The second reader saw that a rewind which is taken up after its spare has gone
then opens the world. The access now follows the rest of the file, and a file that ends without it is of an open world.

## The archive's mark

At first the archive did not know that a world was closed, so a fork that was restored after its deletion, or into another cluster, came back open.

| | Why not, or why |
|---|---|
| `fork` writes a file in the archive | It may only be able to read there, and `world open` and `close` have no archive at all |
| An input in the world's log | A new input and a new section of the snapshot, for a fact that the directory holds already |
| **Each voter writes `access/closed` in the life's folder, and removes it when the world is opened** | Chosen. A world that was never closed costs no request, and a deletion waits for the mark as it does for the log |

The directory forgets a deleted world's access, so a copy takes its word only while the world is listed. The mark was first sent after the log's first round, and is now sent
as soon as the life is known. It does not hold the testers. If every voter restarts just as the world is opened the mark stays, and the restore errs towards closed.

## What is left

- Closing a world that was open takes effect on each node as it hears, from the directory or [from a peer](../bugs/security/KN-28-closed-world-stays-open.md).
- No world can be closed until the cluster is at revision 6, since an older node would let everyone in.
