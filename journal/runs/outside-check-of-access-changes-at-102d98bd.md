# Outside check of the changes to access, at 102d98bd

## Method

The changes since e74c00ea were read. Clusters of three to six real nodes then ran an optimised debug build on loopback. A relay in front of a confined reader noted the tokens that it was sent.
The scripts for the finds were in `tests/known-bugs/access-1` until the last was fixed.

## Finds

| Id | Grade | What happens |
|---|---|---|
| [B3301](../bugs/security/B3301-rejoining-node-shows-the-owners-token.md) | 2 | A node that rejoins during an outage sends a confined reader the owner's token |
| [B3302](../bugs/security/B3302-reader-without-its-flag.md) | 2 | A reader that restarts without its flag refuses commands, and stops `recover` |
| [B3303](../bugs/security/B3303-subscribe-shows-an-issued-token.md) | 3 | `reprise subscribe` shows a confined reader an issued token that writes |
| [B3304](../bugs/security/B3304-forwarded-through-a-proxy.md) | 2 | Strangers still get forwarded calls refused if nodes' URLs lead through a proxy |
| [B3305](../bugs/security/B3305-one-worlds-token-lists-nodes.md) | 3 | A token for one world is told every node's URL |
| [B3306](../bugs/security/B3306-recover-skips-a-later-voter.md) | 2 | `recover` says that a running voter does not answer, and has never asked it |
| [B3307](../bugs/security/B3307-old-reader-stops-recover.md) | 3 | During an upgrade, an old reader stops `recover` with the wrong advice |

## What held

- Six worlds on six nodes took 17,936 calls, from the owner and from an issued token, through eight faults: kills, pauses, a wiped disk, two outages of all three founders and a restart of every node. In the 8 s after each fault ended, the issued token's longest gap was 0.2 s, and the owner's 0.1 s. Only statuses and gaps were checked, and not the calls' effects.
- A rolling upgrade of four voters and a confined reader from 495c5681 answered 531 calls with an issued token. One more got 503, and 11 got no answer as nodes restarted. None took a second.
- The owner's token did not reach a confined reader from `status`, `node list`, `copy list`, `node accept-clocks`, `publish`, `failover`, `logs`, `cluster init`, `recover` or `subscribe`. Nor did it when a node joined, restarted or was wiped while the directory was up.
- A proxy that answers 404, in HTML or JSON, as a command's first URL did not cause the fall-back to the owner's token.
- `recover` took a world's newest writes from a confined reader.

## Not covered

Revocation itself, cursors, closed worlds, blanked secrets, the console, TLS and rotations were not run.

## Leads

- `node lost` prints "not told: r" for a healthy reader. So does 495c5681.
- A reader that is not confined, has no copy and is behind a proxy may pass a `status` on with its reader's token, which a voter would refuse.
