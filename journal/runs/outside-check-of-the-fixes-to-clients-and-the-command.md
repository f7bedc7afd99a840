# The outside check of the fixes to the clients and the command

It read commits bc60442fb, 8c0f6e638, 71c32271a, ec0e1d752, 44035bacf, 28d632002, f7aeeb644 and d99505503, and tried them on real nodes on one busy machine.
Each find showed at least twice, passed without its trigger, and was also run with 2f4e801e. No confirmed write was lost.

## Finds

| Id | What shows | With 2f4e801e | Cause |
|---|---|---|---|
| B9973 | Ctrl-C in `reprise sql < file` says "repeat it with --key", and names no statement. `--key` needs an argument. Given the file, it runs the earlier statements again, if the interrupted one had not run | No advice | Only a returned error gets the statement's text and "give it alone" |
| B9974 | The only upgraded node goes back. A client with an `EVERY` query hears of 3 or 4 of its 45 committed calls. One that only watches keeps stale rows, and is not told that its view is lost. Dropping that query frees a client | The view is lost at once, and all 45 calls settle | The fix of B9601 waits for a newer node without a limit |
| B9971 | A token's issuer fails after 14 to 15 s. One React page asks it 3, 7, 19, 33, 56 and 74 times in successive 20 s, with 56 requests out at once | Once or twice in 20 s, one at a time | In `SignIn.check`, both the overdue timer and the failure start another attempt |
| B9975 | A near node is cut off, and the others take 0.9 s to answer a new connection, or 0.5 s with two URLs. A write fails with `nonce_required` after 12 to 13 s, and a read takes 11 to 12 s | The write fails after 3 s, and the read takes 2 s | The probes wrap round to the node that has just refused. It wins, so all seem to have had their turns |
| B9972 | A shell script's `reprise sql < file &` ends at a Ctrl-C that was meant for the foreground, after 5 of 200 statements | All 200 run | The handler replaces a signal that was inherited as ignored |

The fixes caused all of these but the failed write of B9975, which they missed.

## What held

| Tried | Result |
|---|---|
| 234 SQL writes by the command, with URLs in any order, signals at random moments, and each node cut off and paused in turn | Each that was confirmed, or repeated with its printed key (6), ran once. None of the other 51 ran |
| Ctrl-C at the SQL shell's prompt after a write | It clears the line, as before |
| 30 TypeScript and 8 C# players under kills, pauses, drains and stalled links: once on mixed releases, once behind a proxy | 11,255 calls ran once each. No position fell, and no view lagged behind its reply |
| 16 C++ joins in both forms, over 200,000 rows, with nulls, a rule, empty lists and a table joined to itself. A TypeScript client ran their SQL | The same counts of rows, or the same refusal |
| A C++ join on a value that 300,000 rows share, with 100 changes of the partner | The view was never lost. The node used 10 s of CPU, against 6 s for the subquery, in one run |
| TypeScript's `filter` against a scan, on samples and tables, while nodes were killed | None of 33,240 differed. With 2f4e801e, 4,941 of 32,780 did |
| 600 matches each from TypeScript and C#, under a pause, a kill and a stall | All were made, the slowest in 2.2 s |
| The scripts of B8404, B8406, RP59, B9941, B9942 and B9944 | All pass |

## The changed tests

They were read, not run. 28d632002 changes no limit, workload or seed, and makes a lost machine silent where it sent a reset, which is harder on clients.
The launch night still resets the connections of its rebooted node. Its lost zone now differs by whether `nft` may be used, so a figure should say which it had.
The two changed tests in `silent_nodes.rs` are stricter than before. The hooks' tests lose no assertion.

## Not tried, and leads

- No Rust was built, so B8401 and the Rust client's matches were only read. So were B9602, the C# renewal and the PostgreSQL nonce. The script of B9943 was not run again.
- A node answers `/` without its gateway, and a proxy may answer it for a silent node. A match would then wait 7 s.
- Rust and C# never ask a node for a match if its proxy closes the connection at `/`.
- `SignIn.insist` asks every 3 s with no back-off, although the guide says ten seconds.
- A C++ build that now writes a `JOIN` is refused once a later module drops that index. Its subquery was not.
- With 2f4e801e's C# client, the run of 600 matches finished none. That was not looked into.
