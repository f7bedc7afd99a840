# One plan for every restore, and what the archive must say for it

**The problem.** Outside tests found some thirty faults in restores, most with exit status 0. One world, `--with` and `--all` were three paths that disagreed. Lives were
ordered by clocks. And the archive lacked facts that each path then guessed: whether a world had been idle, which cluster it was of, and what the directory said of it.

No option here was measured against another. They were chosen by argument, and the counts are of requests.

## The plan

`cli/src/backup/plan.rs` chooses a life and a position for every name before anything is sent. It keeps a few numbers for each world, and whole states only up to 1 GiB.

| Option | Why not |
|---|---|
| Send a world at once if it names no peer, and bind the others to it later | A run that is cut short would find it live, with nothing to say where it came from |
| Hold every state until all agree | A fleet does not fit in one machine |

## Idle, or missing?

| Option | Requests | Why not |
|---|---|---|
| Each idle world writes a mark at every interval | One for each world | Sleeping worlds are meant to cost nothing |
| The primary's node vouches for its worlds | Two for each node | A deposed primary may not know it |
| Take other worlds' later writes as proof that the archive worked | None | One world's archive can fail alone |
| **Every voter's node vouches, and a majority must agree** | Two for each node | Chosen |

A committed input is in a majority of logs, so a majority that lacked one at some time shows that there was none. The same file shows a node that its archive has been
emptied, and shows a drill that a log's last files have gone.

## Which life?

| Option | Why not |
|---|---|
| The world's time, or the store's dates | Clocks are wrong, and a copy of an archive has new dates |
| Positions | Two restores of one parent leap by their own clocks |
| The restoring command writes the parent | It may have only the right to read, and may be filling a cluster that has another archive |
| Each life keeps noting the others' ends | Whichever cluster runs longest would win, which is "who wrote last" again |
| **Each life notes, once, its cluster, its id and the lives that were there** | Chosen |

The parent is thus implied, and not named: a life is a successor if it opened beyond a leap. If an earlier, undeleted life of another cluster has grown or been vouched for since, or the later cluster
began the name afresh, neither is taken.

## Settings

Archiving the directory as a world would put issued tokens in the archive, and make every restore depend on one more log. Each life has its own small files instead, named by the
directory's position, so that no writer needs a lock.
