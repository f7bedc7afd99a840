# An outside check of memory and access at fe80f595

A model that had not written these fixes read them, and tried to break them for about 25 minutes. It ran release builds of fe80f595 and 495c5681, as separate processes on one busy machine.

## Finds

The scripts are in `tests/known-bugs/memory-1/`. Each find repeated, and passed its control. The causes were read, and not patched.

| | How it shows | Cause | At 495c5681 |
|---|---|---|---|
| B2402 | Five sleeping worlds of 40 MB each send one message to a sleeping hub of 150 MB, on nodes of 300 MB. With no client left, the hub still refuses calls 75 s later, and no node is ready. Restarting every node ended it in two runs of four | A sender is in use until it has delivered. A world that waits loses the room that was kept for it, and smaller ones pass it | No |
| B2401 | 1,000 players watch the same rows, each by a subquery of their own. One change of 3 MB takes a node of 2,000 MB to 2,916 MB, and 827 are closed | A gateway copies a change for each feed, even if they share it, and does not ask the pool first | Yes, 3,420 MB |
| B2403 | Clients of eight sleeping worlds of 200 MB try again on 503. All three nodes of 1,500 MB reach about 1,600 MB | After five seconds rows may take 90% by their weight, which leaves too little for the rest | Yes, and worse |

## What held

- The scripts of B1001 (also with `--wipe` and `--visit`), B1003, B1004 with `--stalled`, B905 to B907, B909 to B911, B914, B916 and B408. With `--visit`, 11 of 16 calls got 503. KN-31 was only read.
- About 3,000 updates, with large and small changes to two queries, equalled the writes at their positions. The 18 watchers were slow or prompt, with or without pieces, and ran once with TLS.
- Two changes of 3 MB in a row took a node with 1,700 watchers to 132 MB, and none was closed.
- Sixteen sleeping worlds that did not fit together each ran a timer that was due at one moment. A played world had no call fail while the other fifteen were read. In both runs nodes of 300 MB passed that size, at up to 425 MB.
- Eighteen tokens, most with odd dates, subjects or claims of worlds, were judged alike over HTTP, through another node and over a WebSocket.
- A forged `X-Forwarded-For` with a false proof did not escape its address's limit.

## Second reading

This is from reading alone. It covers the commits on memory and access, and "Mend six false alarms of the simulator".

| Check | As strict as it can be? |
|---|---|
| `memory::sleeping_worlds_that_do_not_fit_together…` | **No.** The commit that leaves played worlds room to grow changed its call from `write` to `context`, so a cap no longer fails it. Only a unit test with a given margin covers that fix. Restore `write`. It also samples rows, and not the process's memory, so it cannot see B2403 |
| `memory::a_large_change_reaches_every_watcher…` | **No.** It now has one node, and tries again after any closing but `TooSlow`. It tries again after that one too, since `join().is_ok_and(…)` swallows the watcher's failed assertion. Unwrap the join |
| `memory::a_world_cannot_grow_into…`, and `load_queue`'s unit tests | Yes. The first has smaller steps, and the second checks more |
| `sign_in`: the issuer's name, and the test that was split | Yes. Both old assertions remain, and a 401 is added |
| `keys`: the longer secret | Yes. It tries 31 and 32 bytes |
| `worlds`: `a_token_that_says_nothing_of_worlds…` | Rightly changed. The three claims that it dropped could join the list of those refused |
| `fetch/tests.rs`, `clients/tests.rs`, `sleep.rs`, `seeds.rs`, the fuzzer's rig | Yes. They only add checks or follow types |
| Simulator: sleeping copies of a forfeit world | Yes. A remembered state counts only in the same process, and at the position at which the copy sleeps |
| Simulator: pending seats | Yes. It picks one set of seats, and does not accept either |
| Simulator: late joins | **Nearly.** Once a node has moved, every such refusal that names it is excused, even of a join from its present address. Compare the order's own address |
| Simulator: a felled directory | Yes. It uses the primary's copy only then. It thereby accepts that players are not gathered in that state |
| Simulator: a third voter's seat | **Nearly.** The comment speaks of a copy that alone has run the input, but the code does not ask whether a voter is fixed too. If one is, the operator now stops where it used to wait for the seat. Keep waiting in that case, or show that another check demands the seat |
| Simulator: writes that an upgrade overtakes | Yes. The model demands the refusal, and no receipt. It shares `Signature::of_table` with the product, so it cannot see a change that the signature misses |

## Untried leads

- Two zones of 40 MB and a hub of 150 MB, on nodes of 300 MB, got a failed outcome for a message in the one run made. 495c5681 delivered both. In a run with five zones the hub's log blamed the cap. A world that waits for memory may be capped before its waiting mail runs.
- HTTP calls that keep failing, and repeating timers, also keep a world in use with no client. They may shut sleepers out as in B2402.
- A replica that waits for memory cannot trim its log, which grows if its world is busy on the other voters.
- The estimate of a snapshot's rows leaves out receipts, and what the log adds after it.
- The pool for frozen views has no share for each world, so one world's guests may get another's large views refused.
- During an upgrade, an old voter does not remove `reprise-forwarded`, so a webhook's reducer may see a proof that never expires.
- A secret that a service reads from a query as Latin-1, and quotes in JSON, looks blanked by the old code and not by the new.

The scripts of bugs that have been fixed since are in commit 659b060b.
