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

A restore is open, unless the cluster has a closed world of the old or the new name. A rewind gives its spare the old world's access and takes it back from there,
so the file that it saves keeps its format.

## What is left

- Closing a world that was open takes effect on each node as it hears. A node that is cut off from the directory goes on serving its players, as it must for every open world.
- The archive does not know that a world was closed. A fork that is restored after it has been deleted, or into another cluster, needs `--closed`. The command says which it made.
- No world can be closed until the cluster is at revision 6, since an older node would let everyone in.
