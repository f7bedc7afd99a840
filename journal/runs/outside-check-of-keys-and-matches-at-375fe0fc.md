# Outside check of keys, messages and matches at 375fe0fc

The check covered the changes since 0d10b61e, and found nine bugs. The worst loses messages that were delivered to a match.

## Method

Reading the changes suggested cases, which then ran on three to six unchanged nodes. The scripts are in `tests/known-bugs/keys-1`, and need root. Each bug showed at least twice, and not with `--control`. B3102 also needs the binary of 495c5681 in `$REPRISE_OLD`.

## Finds

| Id | Grade | What happens | Promise | Cause | In 495c5681 |
|---|---|---|---|---|---|
| B3103 | 1 | A match expires while it gets two messages a second, if a hub's calls send them by timers | FLT-18 | `collect_requests` takes any timer's message for routine | Yes, as B303 |
| B3101 | 2 | A UUIDv7 key runs under two tokens, if one of them first sent a request that did not fit | RUN-16 | `Keys::holder` picks a holder before such refusals are left out | Yes, as B2007 |
| B3102 | 2 | A key runs again after a rotation, if the last release issued the first token | RUN-8 | `is_namesake_of` reads bits that are random in older tokens | Yes, as B2007 |
| B3104 | 2 | Backends use one order's UUIDv7 as their key. The second gets 200 and nothing runs, or it gets 409 | A call that gets 200 has run | `Keys::holder` shares a dated key among all administrators | No |
| B3105 | 2 | A keyed call is still told that its reducer does not exist after the publish that adds it | An error describes one attempt | `pack_refusal` leaves a receipt | No |
| B3108 | 2 | A UUIDv7 key whose receipt went early runs again under another token | RUN-16 | `may_have_dropped` reads only the horizons of tokens with the same name | Not run |
| B3106 | 3 | A new template hands out the match of a deleted one that had its name | FLT-17 | `check_match` cannot tell that from a restore | No |
| B3107 | 3 | After an outage of the archive, three matches are played under `--max-matches 1` | That limit | An overdue match is entered with no check for room | No |
| B3109 | 3 | After the network has flapped, a failover takes 1.03 s, and not 0.18 s | LIVE-4 | `Patience::allows` keeps its longer timeout | No |

B3105, B3107 and B3109 may be intended costs of fixes, but the documents do not state them.

## What held

- Two runs on five nodes had kills, pauses, cuts and sleep, and one began with a rolling upgrade. Each of 5,932 keyed calls ran once, and its repeat got the same answer. The delivered messages ran once and in order.
- Fourteen receivers were deleted under a stream of messages: seven by force, and ten with a kill of the primary at about that moment. Every outcome agreed with the receiver's archive, and none was `Unknown`.
- 420 matches were made during upgrades, a downgrade and losses of disks. All were deleted or expired. At revision 6, messages to deleted matches still ended as `Unknown`.
- A plain key and a UUIDv7 kept their receipts through a restore, a rotation and a restart of each node.
- The TypeScript client's waiting call was refused by a later match of the same key, and committed in a restored one.
- A lost node's replacement had all 16 third seats when it was first ready. A repair kept those worlds in three zones.
- Twelve first publishes and twelve webhooks were answered rightly at six nodes. Readers also passed them on to nodes of 495c5681, and a confined reader passed on webhooks.
- Eight timers fired once each through sleep and seven kills. The four that failed were kept, and a keyed retry ran each once.
- Sleeping copies answered local reads once their worlds were waiting.

## Not covered

Rewinds, audits of corrupted memory, repair into full zones, steps of the clock, a full room of failed timers, TLS, and the clients on a crowded network.

## Leads

- A second refused request under a key replaces the first one's receipt, so the first can run after all. This was seen once.
- Tokens are known by 24 bits of their name's hash, so two names may share their plain keys by chance.
- The matches that a restored template inherits do not seem to count towards its limits.
- After a match's quota was raised, its key was refused as too large for some seconds more.
- One local read of a sleeping copy was refused three seconds after a voter rebooted. That did not repeat.
