# An outside check of the operator's tools at 38b04800

The latest fixes to restores and exports were read, and their likeliest faults were tried on the release binary. Clusters had one or three nodes and an archive in a folder. The load average was 120 to 430.

## Finds

Each showed at least twice, counting its variants, and passes without its trigger. For B3402 and B3404 to B3406, a disk fault made one world's archive lag by a few seconds.

| Id | Grade | What shows | Cause, as read | In 495c5681 |
|---|---|---|---|---|
| B3406 | 1 | `restore --all` exits with 0 and leaves out a world that was played on after a peer was given up | `left_behind` counts having given up on a world as having heard from it | It has B605 instead |
| B3402 | 1 | If a hub is restored first, `restore --all` leaves out a lasting world that is one receipt ahead, and all that have ever heard from that one. `--accept-loss` does not help | Such a world is taken for an undone one | No |
| B3401 | 1 | A second `restore --all --at` revives a match that has paid out and expired since the first, and it pays again | `find_among` passes over the finished successor | The scene cannot be set |
| B3403 | 2 | A world that has "come and gone" keeps its side of undone messages, under a new name or by a later restore | Only the lives of its name are read, and a name's only life is compared with no peer | Yes |
| B3404 | 2 | A restore in two steps doubles a first message, if the second step names its world | Only `--all` replays what restored worlds had heard | Yes |
| B3405 | 2 | If a sender was restored while its receiver's archive lagged, `restore --all` loses the message. If it was renamed, it comes back under both names | What an ancestor had heard is not compared | The loss is |
| B3407 | 2 | An exported `1.255e-6` is imported as `1.26e-6` after LibreOffice has saved it, if that detects special numbers. `--rounded restore` does not help | An exponent gives the cell a format of three digits | Not tried |

## What held

- Each of three nodes was killed in turn under load. `changes --follow` gave all 1,523 acknowledged writes once, at their positions.
- Three forks, each made with a node down, had every acknowledged write and refused a guest.
- At eight random writes, a resumed feed, `bisect`, `history --row` and `export --at` agreed with that record.
- Positions did not go down after two quick restores and then a third from the first life, or a new publish.
- Of 64 forms of a plain export, none was misread. 19 were refused with a reason, and eight had a changed value, which was stored as typed.
- About 70 writes with a parameter each went through psycopg in text and binary, psycopg2, pg8000 and asyncpg. Only asyncpg stored unmeant values, as under the leads.

## The original scripts

Of 72, for B601 to B623, B701 to B717, B1201 to B1214, B1301 to B1313 and B1601 to B1605, 67 pass. These are the others:

| Script | Result |
|---|---|
| B605 | It showed in one run of two. That is B3406 |
| B1313 | It showed twice: after 151 s the link had carried 151 MB, and the store had 0.3 MB. Its control waits longer, and caught up after 166 s. The control's setting is said to have no effect now, so the uploads seem only to be slow |
| B614 | No verdict. SQLite, which stands in for the warehouse, cannot read the feed's present SQL |
| B1301 | No verdict, since no listing was spoiled. Its form `truncated` passes |
| B1304 | Not run. It needs etcd |

The scripts that need a poison input used a debug build. B1501 to B1509 have no scripts.

## Not covered

The console and the demo's page, audits and soaks. Rewinds, `changes --sql`, `--with` and stores that speak S3 were tried only as far as the original scripts go.

## Leads

- Through asyncpg, `SET rating = COALESCE($1, 0)` with 0.25 stores 0 in a float, and `SET gold = gold * $1` with 0.5 stores 0. The parameter seems to be described as whole, and the driver cuts it. PostgreSQL probably does the same, but B5302 refuses a like guess.
- As read, `restore --all` looks for an earlier namesake's last messages only among matches, and not for a world that was deleted and published again.
- As read, a rewind of the sender has the effect of B3405, and B3401 also revives a restored world that an operator has deleted.
- In B1313's script, a backlog of 53 MB took 165 MB of the link. All three voters seem to send it.
