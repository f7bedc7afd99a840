# The promises, with their verdicts at dce1050 and efa92482

The list itself is in [the manual](../../docs/reference/promises.md).

How each was first checked, always with every node as its own release process on one machine:

- **R**: a record of all that clients sent and were told, while three nodes or a fleet of five failed under load and through upgrades, was replayed on a model. The clients were written from the documents.
- **S**: a directed story of faults. **D**: tried directly, once.

The list was drawn up at dce1050, and the fourth and fifth columns are of that commit. The fourth says how the recorder checked each. The fifth also takes in separate reviews, by subject, and names the
bugs that were found. One that is still open is in the README's [known issues](../../README.md#known-issues), and one that has been fixed has a page in [the journal](../README.md).
"The brief" is the statement of requirements that Reprise was built to.
*Held* means only that these checks did not break it. *Not checked* speaks only for these checks, and not for the project's own tests.
**The last column is from the latest check. [PROMISE-CHECKS.md](promise-check-at-efa92482.md) says at which commit that was, and what was run.**
The places where a document promises [less than the brief](promises-at-efa92482.md#weaker-than-the-brief) are listed last.

## The brief

| Id | Where | The promise | How it was first checked | At dce1050 | Now |
|---|---|---|---|---|---|
| BRF-1 | brief | "Nothing is visible outside the primary until its log entry is durable on the primary and at least one replica. That includes a caller's reply, a query result and a subscription update." | R: with two disks stalled, or the primary's, nothing that was sent meanwhile was seen | held | held |
| BRF-2 | brief | "Acknowledged transactions survive any single machine failure." | R: every acknowledged call is in every copy's journal at the end | broken: R1, R3, R16, U1 | held |
| BRF-3 | brief | "Committed effects equal running the transactions one at a time in log order." | R: the journal is replayed on a model, and registers and lists are checked for linearizability | broken: U1 | held |
| BRF-4 | brief | "Every replica at log position N has an identical state hash." | R: statuses 20 times a second, and every copy's whole journal | held | held |
| BRF-5 | brief | "Each client sees log positions only increase, including across failover." | R | broken: R3, D19, K33 | held |
| BRF-6 | brief | "At most one primary accepts writes per epoch." | R: statuses; a replaced machine that runs on | held | held |
| BRF-7 | brief | "During failover, writes may be refused but never half-applied." | R | held | held |
| BRF-8 | brief | "A failed or aborted transaction leaves no trace in state." | R: calls and timers that write and then fail, panic or loop | held | held |
| BRF-9 | brief | "two players grabbing the last ore must never both win" | R: compare-and-set and transfers under contention | held | held |
| BRF-10 | brief | "Commits must be batched without acknowledging anything early." | R, as BRF-1. Batching itself is a matter of speed | held | held |
| BRF-11 | brief | "Runaway logic must be stopped and rolled back." | R: a reducer that writes and then loops | broken: X2, X10 | held, tried in part |
| BRF-12 | brief | "Snapshots and periodic state hashes must catch both problems": a long replay, and a nondeterministic step that splits replicas | Snapshots were taken and used all through R. No copy was led astray | broken: X7, U1 | held, by script |
| BRF-13 | brief | "The log records the inputs (which function, which arguments, assigned time and random seed) … Replicas replay the same inputs in the same order to reach the same state." | R: time and random numbers agree on all copies and in restores | held | held |
| BRF-14 | brief | "One thread runs every transaction to completion, one at a time, with no locks held across the network." | R, by its effects | held | held |
| BRF-15 | brief | "Ship a deterministic simulator that drives whole clusters through crashes, pauses, disk stalls and network cuts from a seed." | D: the same seeds twice gave one trace hash | broken: T1 | held, by script |
| BRF-16 | brief | Each world is "its own database", with "one primary and two replicas", holding up to 20 GB | R with two and three worlds, all small | held for small worlds | held, tried in part |

## Durability

| Id | Where | The promise | How it was first checked | At dce1050 | Now |
|---|---|---|---|---|---|
| DUR-1 | GUARANTEES 1 | "Nothing is visible outside the primary until its log entry is durable on the primary and at least one replica: no reply, error, query result, update or line of a module's log" | R, but for modules' log lines | held | held |
| DUR-2 | GUARANTEES 2 | "Acknowledged transactions survive the loss of any one machine or disk, and a power cut on all three" | R: wipes, old disks, flipped bits, reboots of all. One machine cannot lose unsynced writes | broken: R1, R3, R16, U1 | held |
| DUR-3 | README | "A player's action runs once, is durable on two machines, and reaches the caller and everyone watching. Kill any node, and play goes on." | R | held | held |
| DUR-4 | GUARANTEES 10 | "A node that returns with an old, empty or damaged disk catches up before it votes or answers" | R: even local queries see all that was seen before it started; a harmed copy and a laggard commit nothing | broken: R4, R16 | **BROKEN:** R19 |
| DUR-5 | GUARANTEES | The promises hold under "Any number of crashes, pauses, stalls and cuts. At most one copy of a world is wiped, rolled back or damaged until it has caught up." | R | broken: R1, R3, U1, U13 | held |
| DUR-6 | GUARANTEES | "A copy has caught up once it is seated again, which `/v1/ready` shows." | R: nodes are wiped or rebooted in turn, each the moment that the last is ready | held | held |
| DUR-7 | GUARANTEES | "Beyond these faults a world may stop. It never serves a state that it has reason to doubt." | S: two voters wiped or rolled back at once; drained founders with new disks | broken: R7, K18 | held, by script |
| DUR-8 | RECOVERY | "If two of a world's three copies are empty, old, damaged or lost, the third may lack acknowledged writes, so the world stops." | S: nothing was lost before the loss was accepted | held | held, by script |
| DUR-9 | RECOVERY | Damage found at a start "usually costs only some committed entries, which it fetches from its peers. Such a copy is not harmed, so all three may be damaged at once, in different entries." | S: one flipped bit in each log; R | broken: D7 | held |
| DUR-10 | RECOVERY | "Either way the node logs `is damaged` at `ERROR`, and needs nothing from you." | S, R | broken: D7 | held, tried in part |
| DUR-11 | RECOVERY, FORMATS | "A node reads its log back slowly while it runs, and writes any damaged part again from memory." |  | held, in the review of the documents' small print | held, by script |
| DUR-12 | RECOVERY | A copy "writes only a state whose hashes a majority has logged at that very position, reads the snapshot back, and then trims the log." |  | held, in the review of the documents' small print | held, by script |
| DUR-13 | RECOVERY | A copy scrubs its snapshot once an hour, and "If it finds damage it logs `snapshot failed`, and writes a whole new snapshot from memory." |  | held, in the review of the documents' small print | held, by script |
| DUR-14 | RECOVERY | "A copy that is too far behind, or whose snapshot is damaged, fetches one from a peer, and resumes if it is interrupted." | R: flipped bits in snapshots, and copies far behind. Not the resuming | broken: D8 | held, tried in part |
| DUR-15 | GUARANTEES, RECOVERY | "A copy is rebuilt only from a snapshot that a majority bore out"; "a copy that has gone wrong cannot pass its state on" |  | broken: R15, U1 | held, by script |
| DUR-16 | RECOVERY | "one sound copy is always enough to rebuild another" | S: accepted losses with a sound third copy | held | held |
| DUR-17 | RECOVERY | "A node whose disk is full loses nothing. It hands its worlds to the others, turns its clients away and keeps trying." | R: a real `ENOSPC`, also across restarts and reboots | held | held |
| DUR-18 | RECOVERY | "If two disks are full, calls are refused with `disk_full`. Free some room … and it carries on by itself." | R; D for the code | broken: P7 | held, tried in part |
| DUR-19 | RECOVERY | "A failed flush is different: the node exits" | R: `fsync` fails with `EIO` | held | held |
| DUR-20 | RECOVERY | "A folder of another node or cluster, or in a newer format, is refused and left as it is." | D: another node's only | broken: R4, D5 | held, by script |
| DUR-21 | FORMATS | "Every later build must read" the log's and the snapshot's fixtures; a folder of an earlier version "is refused", and nothing in it is changed |  | not checked | held, tried in part |
| DUR-22 | FORMATS | "neither a full disk nor a reboot can make a node forget" that its log was found to be old |  | held, in the review of the documents' small print | held, by script |
| DUR-23 | FORMATS | "A frame … is read back wholly or not at all"; "A snapshot exists once its manifest has its final name"; "Every reading of a snapshot recomputes the tables' hashes" | R, by flipped bits only | held | held, tried in part |
| DUR-24 | ARCHITECTURE | `disk`: "What it returns is durable. It says so whenever it cannot prove that it forgot nothing." | R, as DUR-4 | held | held |

## Order and agreement

| Id | Where | The promise | How it was first checked | At dce1050 | Now |
|---|---|---|---|---|---|
| ORD-1 | GUARANTEES 3 | "Committed effects equal running the transactions one at a time in log order" | R | broken: R7, U1 | held |
| ORD-2 | GUARANTEES 4 | "Every copy at a position has the same state hash" | R | held | held |
| ORD-3 | GUARANTEES 5 | "Each client sees positions only increase, also across failover" | R | broken: R3, D19, K33 | held |
| ORD-4 | GUARANTEES 6 | "At most one primary accepts writes in an epoch. During failover a write may be refused, but is never half applied" | R | held | held |
| ORD-5 | GUARANTEES 7 | "A failed transaction leaves no trace in state: no row, index entry, counter, timer or event" | R | held | held |
| ORD-6 | FAULT-TEST | "A call runs after every position that anyone had seen when it was sent" | R | held | held |
| ORD-7 | HTTP, POSTGRES | Without `?freshness=local`, "a query sees every write that was acknowledged before it began"; a welcome is as recent | R, over HTTP and WebSockets | broken: R3, R7 | held |
| ORD-8 | FAULT-TEST, POSTGRES | "A query reads the state at the position that it names" | R | held | held |
| ORD-9 | README, METERING | "An error, a panic or an endless loop rolls the action back, in the same way on every copy"; the rules "do not depend on the machine or on the WebAssembly runtime" | R, on one kind of machine | held | held, tried in part |
| ORD-10 | MODULES, METERING | "Memory is put back after every call"; "Every call starts from the same memory"; "Arithmetic that gives a NaN gives the canonical one" |  | not checked | held, by script |
| ORD-11 | METERING | "A call succeeds only if all its work, clearing up included, is within its budget"; "the native stack is never what runs out" |  | broken: X5 | held, by script |
| ORD-12 | METERING, ARCHITECTURE | "If the *machine* fails … there is no outcome at all: that copy stops, and the others carry on." |  | not checked | held, by script |
| ORD-13 | MODULES | "A refused write changes nothing"; "You may update or delete rows while you iterate over them"; "Arithmetic that overflows panics"; a unique index refuses ties |  | broken: X12 | held, by script |
| ORD-14 | MODULES | `#[auto]` "gets the table's next number, from 1" | R: the journal's counter has no gap | held | held |
| ORD-15 | RECOVERY | "The odd one out, even the primary, stops serving and rebuilds from its last agreed snapshot and its log"; it is caught within about a quarter of a second, or by the audit in "Five minutes, plus the time that a pass takes" |  | broken: X7, U4 | held, by script |
| ORD-16 | GUARANTEES | "A node audits its copy of the directory at every change, before it acts on it." |  | not checked | held, by script |
| ORD-17 | RECOVERY | "If no two copies agree, or two differ while the third is down … All show `stopped` and refuse calls and queries"; restarts mend it |  | held, in the review of the documents' small print | held, by script |
| ORD-18 | GUARANTEES, LIMITS | "A call that would pass the quota fails, on every copy alike"; "Deletes … always work"; "An upgrade is never refused; a restore or an import that would pass the quota is." |  | broken: S14, U7, U12 | **BROKEN:** U12 |

## Calls and retries

| Id | Where | The promise | How it was first checked | At dce1050 | Now |
|---|---|---|---|---|---|
| RUN-1 | GUARANTEES 8 | "A retried call runs at most once, and the retry gets the first outcome" | R: keys asked of two nodes at once and minutes later; sessions that repeat answered calls | broken: X8, K16 | held |
| RUN-2 | GUARANTEES, HTTP | "A receipt lasts until the world has served for at least ten minutes since its session was abandoned or its `Idempotency-Key` was first used. An outage does not count, and nor does anything that a calendar says." | S: a key for 9½ minutes of restarts and wipes; two calendars a day ahead | held | held, by script |
| RUN-3 | GUARANTEES | "After that a session's call is refused and reported as unknown" |  | held, in the review of the documents' small print | held, by script |
| RUN-4 | PROTOCOL, CLIENTS | "A session's calls run in that order, each at most once." | R, also with 400 in flight | held | held |
| RUN-5 | PROTOCOL | "A node that answers pings sees its calls through, even across a failover" | R: players who never leave a node that answers | broken: S7 | held |
| RUN-6 | PROTOCOL | `NeverRuns`, and `Refused` to a first attempt, mean that it has not run and never will. "`Withdraw` is answered by `Ran` or by `NeverRuns`." | R | held | held |
| RUN-7 | HTTP, LIMITS | 307, 400, 401, 403, 404, 409, 413, 429 and 503 mean that it did not run; 422 that it ran and was rolled back; 504 that it is unknown. "A call that is refused did not run." | R, for 307, 422, 503 and 504 | broken: X8 | held, tried in part |
| RUN-8 | HTTP | "calls with the same key run once between them, and all get the first outcome", for `call`, `import` and `publish`; another call under that key gets 409 | R for calls; D for 409 and imports | broken: X8 | held, tried in part |
| RUN-9 | LIMITS | "A repeat of a call that has run gets its first outcome, even if it had no turn." | No call was throttled | held, in the review of the documents' small print | held, by script |
| RUN-10 | PROTOCOL, LIMITS | A deep pipeline "waits before it is refused", and the node meanwhile "sends `Pong` unasked" | R: paused sockets through failovers | held | held, by script |
| RUN-11 | PROTOCOL | "`attachment` is higher at every attempt … so that a delayed hello cannot take the session from a newer connection." | R: hellos that cuts and stalls delayed | broken: U11 | held, by script |
| RUN-12 | CLIENTS | "committed: It ran once, and its effects are durable and already in the cache"; "refused: It has not run and never will"; unknown "takes a time-out of yours, a closed client, a session that the module ended, or ten minutes offline" | The three clients were not used | broken: C1, C14, C22 | held, tried in part |
| RUN-13 | CLIENTS | "When a node fails, the client finds another, repeats its unsettled calls and resumes its view, events included … It never stops looking" | The three clients were not used | broken: C5, C6, C7, C8, C9, C16 | held, tried in part |
| RUN-14 | CLIENTS, PROTOCOL | After an upgrade a client goes on, or says `outdated_client` "instead of misreading it" |  | broken: X1, C12, C15 | held, tried in part |
| RUN-15 | BACKUPS, HTTP | An import "is a transaction in the log, and watchers see it. A file of up to 1 MiB, or any with `--replace`, is imported wholly or not at all." | D: a bad last row | broken: C4, D13 | held, tried in part |

## Views and queries

| Id | Where | The promise | How it was first checked | At dce1050 | Now |
|---|---|---|---|---|---|
| VIEW-1 | GUARANTEES 9 | "A client's view equals its queries over the state at one position, and includes a call's effects before its reply" | R: 13 live queries for each player, after every update and reply | broken: C2, C12, C15, U3 | held |
| VIEW-2 | PROTOCOL | The view's position "never goes down, on this connection or the next" | R | held | held |
| VIEW-3 | PROTOCOL | "`Subscribe` changes it wholly or not at all" | R: a query is replaced in one step, through faults | held | held, tried in part |
| VIEW-4 | PROTOCOL | "If the answer says `resumed`, the delta carries on from the rows that the client holds, and has every event since." | R; S | broken: C2, U3 | held |
| VIEW-5 | GUARANTEES | "A view that cannot be resumed is reloaded. Its rows are right, and the client is told that it may have missed events." | R; S | broken: C2, U3 | held |
| VIEW-6 | SQL, MODULES | A live query "gives each matching event once, whole and in order" | R | held | held |
| VIEW-7 | PROTOCOL, SQL | A slow client "gets fewer updates, merged and with every event kept"; a view "always equals its query at the position that it names" | R: players who stop reading for seconds | held | held |
| VIEW-8 | PROTOCOL, LIMITS | "A client that stops reading is in the end closed with `too_slow`": at 4 MiB, or after 20 s |  | broken: C7, C8 | held, by script |
| VIEW-9 | SQL | A join "keeps the rows that have at least one matching partner, and follows changes to both tables" | R | held | **BROKEN:** N50 |
| VIEW-10 | SQL | A limit "keeps the first rows in some order. Ties go by the primary key" | R, alone and in a subquery | held | held |
| VIEW-11 | SQL, PROTOCOL | Named columns and totals are kept up to date, "stay as they are across an upgrade that keeps the view, and are described again when they are resumed" | R | held | held |
| VIEW-12 | SQL | A box that follows a row "moves in the same transaction as that row" | R | held | held |
| VIEW-13 | SQL | "Joining or leaving changes the view in that same transaction. An event is shown to those for whom the rule holds when the event's transaction ends" | R: a rule with a subquery, on rows, totals, a limit and events | held | held |
| VIEW-14 | SQL | "Whatever is not on this page is refused with an error … Nothing is ignored"; the meanings given for conditions, nulls, NaN, order, groups and subqueries | Only the few queries of R | broken: Q13, C13 | held, tried in part |
| VIEW-15 | SQL | "A sum … that does not fit is an error"; a live one "ends the view"; a query that is too costly "is never cut short" |  | not checked | held, by script |
| VIEW-16 | GUARANTEES, SQL | "No client is ended for good because its live query grew costly"; it may load its view again after five seconds |  | broken: Q9, C9 | **BROKEN:** Q9, N88, N105 |
| VIEW-17 | PROTOCOL | One-off queries on a connection are answered, up to 32 at once | R | broken: C8 | held, by script |
| VIEW-18 | SIMULATOR | With no traffic, "every copy and view catches up" | R: no view that answers pings is 5 s behind, and all are current at the end | held | held, tried in part |
| VIEW-19 | POSTGRES | "Each query sees the world at one position, which includes every write that was acknowledged before it began"; a token "sees what it would over HTTP" |  | not checked | held, by script |

## Time, timers and presence

| Id | Where | The promise | How it was first checked | At dce1050 | Now |
|---|---|---|---|---|---|
| TIME-1 | GUARANTEES, OPERATIONS | "A world's time never goes back or stands still, whatever the calendars say." | R, S: calendars a day ahead or behind | held | held, tried in part |
| TIME-2 | OPERATIONS | Of the calendars: "No promise depends on them" | S | broken: D18, D19, C16 | held, tried in part |
| TIME-3 | OPERATIONS | After a wrong step, "Timers go on firing meanwhile, and no receipt expires early." | S | held | held, tried in part |
| TIME-4 | MODULES, FAULT-TEST | "A timer fires once, a repeating one does not drift, and a failing one is not tried again"; deleting the row cancels it | R | held | held |
| TIME-5 | MODULES | "A repeating timer that is up to a second late runs for each period that it missed. Any later, it runs once." | R | held | held, by script |
| TIME-6 | MODULES, LIMITS | "Within each kind, timers fire in the order in which they are due"; "Timers are never refused"; background timers get "at least a tenth" | R, for the order and that all fire | held | held, by script |
| TIME-7 | MODULES | Of a job over a table: "Players' calls run between the slices, and a failover does not interrupt it." | R: each job visits each row once | broken: X11 | held, by script |
| TIME-8 | LIMITS | A timer that uses up its budget, or breeds, pauses only its own reducer's timers, "and nothing is deleted" |  | broken: X10 | held, by script |
| TIME-9 | MODULES, FAULT-TEST | `connect` and `disconnect` run for each session, "also for the players of a dead node"; arrivals and leavings alternate; "`disconnect` always runs" | R | held | held |
| TIME-10 | PROTOCOL, CLIENTS | "A player whose connection breaks stays present for 5 seconds"; a silent connection is closed "12 to 15 seconds after the last byte" | D | broken: C21 | held, by script |
| TIME-11 | PROTOCOL | "The session and its receipts last until the world has served for 10 minutes more. `Goodbye` ends both at once." | R: no session expired, though none was away for long | held, in the review of the documents' small print | held, by script |
| TIME-12 | MODULES | `end_sessions`: "None of their calls runs after that, and `disconnect` soon runs for each session." |  | broken: U10 | held, by script |

## Progress

| Id | Where | The promise | How it was first checked | At dce1050 | Now |
|---|---|---|---|---|---|
| LIVE-1 | GUARANTEES | "Progress is owed when two copies that have kept their seats can talk, or all three." | R: no such fault stopped commits for 10 s | broken: R4, R8, R10, R17, K36, K38, U13 | **BROKEN:** R17 |
| LIVE-2 | FAULT-TEST | "Within 30 s of mending, every copy has caught up, every node answers `/v1/ready`, and every call is settled" | R: every request that was awaited at a mending, the operator's too | broken: P1 | held, tried in part |
| LIVE-3 | SIMULATOR | "Within 20 s of the storm, every client is answered and gets a new call through" | R | broken: P1 | **BROKEN:** N97, N105 |
| LIVE-4 | FLEET | When a machine dies, "Its worlds elect new primaries within a few hundred milliseconds, and go on with two voters." | R, on a busy machine | broken: K38 | held, by script |
| LIVE-5 | RECOVERY | A reboot or a new disk "needs nothing from you as long as the world's other two nodes are up, even after a power cut on all three." | R; S: a joined voter of the directory loses its disk | broken: R10 | held |
| LIVE-6 | RECOVERY | "To replace a disk or a machine, start a node under the old name on an empty folder." | R; S: with the old machine still running | broken: R14 | held |
| LIVE-7 | RECOVERY | After `reprise node lost`: "Nothing needs a restart, and the directory may be down … Each world goes on with two voters, either of which can reboot" | S: 12 of 20 worlds and the directory; D for the reboot | broken: R8, R9 | held |
| LIVE-8 | RECOVERY | "The lost disk is never let back in: a node that starts on it says so and exits. A new machine may take the name." | D | held | held |
| LIVE-9 | RECOVERY | After `recover --accept-loss`, "Each world that has stopped for this reason goes on from the best log among the copies that answer, even a read copy's. No other is touched." | S: 40 losses with a sound third copy, and others | broken: R2, R5, R7, R11, R12, R18 | held, tried in part |
| LIVE-10 | SIMULATOR | "If a surviving voter, or any other copy that the directory lists, has every committed entry, nothing may be lost even then." | S, for a voter | held | **BROKEN:** N96 |
| LIVE-11 | REPLICATION | "If the election fails, the world says so again, and the command can be repeated." | S | broken: R11, K13 | held, by script |
| LIVE-12 | RECOVERY | For want of a proven snapshot "The world waits in one case", and declaring the third lost ends it | S | broken: R11 | held, by script |
| LIVE-13 | OPERATIONS, HTTP | "A node that is told to stop first hands its worlds and players to the others, so no call fails." SIGTERM always ends it (FAULT-TEST, `no-crash`) | R: no player's call was refused; also with a bad disk or no peers | held | **BROKEN:** N53 |
| LIVE-14 | FAULT-TEST | "No fault stops a node or a copy" | R: no process ended by itself or panicked | broken: D7, D9 | held |
| LIVE-15 | RECOVERY | A poison input stops only its world: "The node and its other worlds keep running"; after a second abort "the world is *quarantined*"; "A kill … is never blamed on an input" | S, in a build with debug assertions | broken: S2 | held, tried in part |
| LIVE-16 | RECOVERY | "if any voter has got past the input, it takes that one's snapshot and carries on by itself"; with a fixed binary "Nothing is lost" |  | held, in the review of the documents' small print | held, by script |
| LIVE-17 | LIMITS | Neighbours: one world that is busy, loops, grows, compiles or is deleted does not hold up the others on its node |  | broken: S2, S8, S10, S16, S18, X2, X4, X14 | **BROKEN:** N30 |
| LIVE-18 | LIMITS | Throttling: "cheap calls do not wait", "one caller's debt delays no one who has used less", "Waiting for the log, or for a stalled machine, throttles no one", "Recovery needs nothing" |  | not checked | **BROKEN:** Q10, N30, N95 |
| LIVE-19 | LIMITS | Overload "ends half a second after the last refusal"; every queue has the bound and the outcome in its table |  | broken: S4, S6, S7, F1 | **BROKEN:** S17, F1, S15, N94, N30, N33 |
| LIVE-20 | LIMITS, READ-COPIES | Invitations: "a node that comes back empty has its share within about five seconds, no one is sent to a copy that is down or behind"; "An invitation closes no connection"; "no call fails and no view goes back" | R: 90 more players, who take every invitation. The five seconds were not timed | held | held, by script |
| LIVE-21 | MONITORING | `/v1/alive` is 200 while "The process is turning, even if it is cut off"; `/metrics` "answers while they are stuck"; `status` works while the directory does not | D, for `/v1/alive` and `status` on a node that is cut off | held | held, by script |

## The fleet

| Id | Where | The promise | How it was first checked | At dce1050 | Now |
|---|---|---|---|---|---|
| FLT-1 | GUARANTEES | "The ten hold while voters move, and a drain fails no call" | R on five nodes | held | **BROKEN:** N53 |
| FLT-2 | GUARANTEES, FLEET | "A dead machine's copies are made again", after the grace period, if the world and the directory are serving | R, also beside a node with a bad disk | broken: P6 | held |
| FLT-3 | FLEET | "a disk that is full or stalled, is not replaced while its node is within reach: drain the node"; a drain "returns when it has no votes; it need not be running" | R | held | held, tried in part |
| FLT-4 | GUARANTEES, FLEET | "While the directory is down worlds serve, fail over and recover from reboots, clients find them, and a move that has begun ends." | S, under load; not the move | held | held, tried in part |
| FLT-5 | FLEET | A node that has lost its disk "joins again under the same name and addresses, and any node can tell it its id, even while the directory of worlds is down." | S | broken: R10, R14 | held, by script |
| FLT-6 | FLEET | "A drain that would leave fewer than three nodes to vote is refused." | D | held | held, by script |
| FLT-7 | FLEET, READ-COPIES | A retired node "exits, and its id is never used again" | R, for the exit | broken: K20 | **BROKEN:** K20 |
| FLT-8 | FLEET | A dead machine that returns "drops the copies that were replaced, and is given a share again" | R, only that every world is whole again | held, in the review of the documents' small print | held, by script |
| FLT-9 | FLEET | "A world's voters are in different zones, if there are three"; no node is given rows past 70% of its memory "if another has room" |  | broken: U9 | held, by script |
| FLT-10 | FLEET, HTTP | A node without a copy answers with a 307, "and names the world's nodes to a WebSocket client" | R, for the 307 | held | held, tried in part |
| FLT-11 | FLEET | After a delete, "The name can be used again at once, for a new and empty world." | S | broken: R1, R3, R5, C1, C2 | held |
| FLT-12 | REPLICATION | A former voter's old configuration never finds a quorum; the founders "cannot found it again while one of them has a log" | S: old machines with old and new disks, in six ways | broken: R2 | held, tried in part |
| FLT-13 | GUARANTEES, READ-COPIES | "A read copy serves with the same promises"; "It never votes, and nothing waits for it"; a removed copy "can be added again at any time" | R | held | held, tried in part |
| FLT-14 | READ-COPIES | A read copy whose hashes differ "rebuilds itself. Its own hashes never count against a voter's" |  | held, in the review of the documents' small print | held, by script |
| FLT-15 | SIMULATOR | "Within 60 s, every world is on three sound nodes that are not draining, the directory says so, and nothing is left of a copy that was removed." | R, but for what is left | held | held, tried in part |

## Upgrades

| Id | Where | The promise | How it was first checked | At dce1050 | Now |
|---|---|---|---|---|---|
| UPG-1 | GUARANTEES, UPGRADES | "The ten hold through an upgrade, which every copy makes at one position, or none does"; "no player is disconnected" | R: a column, an index and a table come and go every four seconds | broken: X1, X8 | **BROKEN:** N93 |
| UPG-2 | UPGRADES | "If anything goes wrong, the world keeps its old module and its data. `--plan` only shows." | R asks for plans all the while. No upgrade was made to fail | held, in the review of the documents' small print | held, by script |
| UPG-3 | UPGRADES, HTTP | No data is destroyed without `--destroy`; renames, defaults and migration functions keep or convert it | D, for `--destroy` only | broken: X13 | held, by script |
| UPG-4 | UPGRADES | "an upgrade carries on through failovers, restarts and snapshots, and after `reprise publish` is interrupted. A replay runs each position with the module that was live there." | R, with restores to earlier positions | held | held, tried in part |
| UPG-5 | UPGRADES | It fails if a unique index does not hold or a function fails, even for "a row that a player writes meanwhile: the action stands, and the upgrade is given up" |  | held, in the review of the documents' small print | held, by script |
| UPG-6 | UPGRADES, PROTOCOL | "Views carry on, with every event, through additions, and through renames and drops of columns that they do not test." | R, but for renames | held | held, tried in part |
| UPG-7 | UPGRADES | Over many worlds, "The first failure ends it … The same command carries on from there" |  | broken: U5 | held, by script |
| UPG-8 | GUARANTEES, OPERATIONS | "The ten hold while binaries are replaced"; that "fails no call"; a revision rises "only once every node of the cluster can run the next", and until then "any node can go back" |  | held, in the review of the documents' small print | **BROKEN:** N53, N106 |
| UPG-9 | OPERATIONS | A node that is rolled back too late "serves nothing … Upgrade it, and it catches up"; "the past is replayed under the rules of its day" |  | held, in the review of the documents' small print | held, tried in part |

## Backups, rewinds and the past

| Id | Where | The promise | How it was first checked | At dce1050 | Now |
|---|---|---|---|---|---|
| BAK-1 | GUARANTEES, BACKUPS | "A world that is restored is the old one at that position" | R: totals of the journal, and the balances, in each restore; S | broken: D1, D15, D16, D24, U2 | held |
| BAK-2 | GUARANTEES, BACKUPS | "The fork has every write that was acknowledged before the command began." | R; S | broken: D1, P13, D5 | held |
| BAK-3 | BACKUPS | "every world's log and snapshots go there as it is played"; "Losing the whole cluster loses about this much play", which is the interval | S | broken: D1, D3, D12 | held, tried in part |
| BAK-4 | BACKUPS | "any moment of the last week can be brought back" | R, for minutes; S | broken: D1, D11, D18, D21 | held, tried in part |
| BAK-5 | BACKUPS | "A live world is never overwritten. The world itself refuses." | D | held | held, by script |
| BAK-6 | BACKUPS | "To take over a name, first delete the world that has it; its archive stays, all but the last interval." | S | broken: R1, R3, D11 | held |
| BAK-7 | BACKUPS | "A restore that was cut short can simply be run again." | R | broken: D17 | held |
| BAK-8 | BACKUPS | "No client sees a position go down. The new world opens at the position that is the time in microseconds, which is beyond any that the old one can have reached." | R, S | broken: R3, D19 | held |
| BAK-9 | BACKUPS | After a restore "No session survives … The module's `disconnect` runs for everyone who was present, and overdue timers fire." |  | held, in the review of the documents' small print | held, tried in part |
| BAK-10 | BACKUPS | With the whole cluster gone, an empty one with the old secrets and archive restores every world | D | broken: R4 | held, by script |
| BAK-11 | BACKUPS | A drill "fails, and names the file, if any that it needs is damaged, missing, or from another world"; "It never settles for less than was asked." | D: a damaged and a missing segment | broken: D16, D20 | held, by script |
| BAK-12 | BACKUPS | "Play never waits for it." A copy whose requests fail "shows the reason as `archive.alarm` … keeps trying, and keeps its log meanwhile, so an outage normally costs nothing." | D: a read-only archive | broken: D11, D21, D22 | held, by script |
| BAK-13 | BACKUPS | "A failover leaves no gap"; "a gap needs all three to have lost the same entries unarchived"; a gap raises `ArchiveGap`, and a snapshot bridges it | R: no gap after any run | broken: D21, K24 | held, tried in part |
| BAK-14 | ARCHITECTURE | In the archive, "A file never changes its meaning, so no writer needs a lock." | S | broken: D1 | held, by script |
| BAK-15 | BACKUPS | "Nothing ever removes the folder of a life that has ended" | S | held | held, by script |
| BAK-16 | RECOVERY | In a rewind "the state is on three machines throughout"; "Nothing that a client has seen is lost, provided that no copy has ever run the input." | S: rewinds through kills, wipes, cuts and full disks | broken: R1, D5, K8 | held, tried in part |
| BAK-17 | RECOVERY | The rewind "stops unless you add `--accept-loss`" if a copy cannot be asked, ran further or cannot be sure | S, but for a copy that ran further | held | held, by script |
| BAK-18 | RECOVERY | "If it is cut short, run it again with the same folder"; a fence lets no copy serve, and `--cancel` lifts it | S, but for `--cancel` | broken: R1 | held, tried in part |
| BAK-19 | RECOVERY | The new world is paused: it "runs no reducer and fires no timer … Any publish ends the pause"; it has "the same quota and read copies" | S, for calls and the publish | broken: X9 | held, by script |
| BAK-20 | RECOVERY | `reprise verify` "changes nothing … It exits with 1 if anything is damaged or differs, and names the file" | D; and it exits with 0 after each run of R | held | held, by script |
| BAK-21 | TIME-TRAVEL | These commands "run on your machine, and the live world never hears of them"; "Every replay is checked against the hashes that the copies logged, and stops if it is refuted." |  | broken: U2 | held, by script |
| BAK-22 | TIME-TRAVEL | What `bisect` names "always made the condition true"; "It exits with 1 if it finds nothing." `sql --at` is "just after one transaction" | D | broken: D16, D25 | held, by script |
| BAK-23 | TIME-TRAVEL | `history` lists failed transactions, and not retries or refusals; `replay` gives both worlds "the same calls, times and seeds", and `--expect-same` fails on a difference |  | broken: U6 | held, by script |

## Security

| Id | Where | The promise | How it was first checked | At dce1050 | Now |
|---|---|---|---|---|---|
| SEC-1 | SECURITY | A node "refuses any other address until it has TLS and has been told who may sign in, or is given `--insecure`." |  | not checked | held, by script |
| SEC-2 | SECURITY, SQL | A player cannot "Read a hidden row, by a query, join, subquery, count, event, error or resumed view"; a private table is `forbidden` | R, for one rule in live queries, events and resumed views | broken: Q3, Q12 | **BROKEN:** N40 |
| SEC-3 | SECURITY | A player cannot "Call an owner's reducer, a timer's, `init`, `connect` or `disconnect`" |  | not checked | held, tried in part |
| SEC-4 | SECURITY, HTTP, POSTGRES | A player cannot "Call or read over HTTP once `connect` turns them away", nor by PostgreSQL's protocol |  | not checked | held, by script |
| SEC-5 | SECURITY | A player cannot "Take another's session or receipts" |  | held, in the review of security | held, by script |
| SEC-6 | SECURITY | A player cannot "Reach a world that their token does not name, or the directory" |  | broken: R5 | held, by script |
| SEC-7 | SECURITY | A player cannot "Command an operator's terminal, or forge a line there" |  | not checked | held, by script |
| SEC-8 | SECURITY | A player cannot "Pose as a node" |  | held, in the review of security | held, by script |
| SEC-9 | SECURITY, HTTP | "Hashes and logs are for administrators"; each request needs the rights in the tables of those pages |  | held, in the review of security | held, tried in part |
| SEC-10 | GUARANTEES, SECURITY | "Once `revoke` has returned, no node accepts the token, not even one that was down at the time"; open connections close as each node hears; the cluster never stores the token |  | broken: S9, K6, R6 | **BROKEN:** WEAK-17 |
| SEC-11 | GUARANTEES, SECURITY | "A token cannot raise its ceiling or its quota, even by deleting its world, or create more worlds than it was granted" |  | broken: D10, S11 | held, by script |
| SEC-12 | SECURITY | A JWT needs `iss`, `aud`, `sub` and `exp`, and lasts until its `exp`; a pass lasts 12 hours; with an issuer, guests are refused |  | held, in the review of security | held, by script |
| SEC-13 | SECURITY | Rotation replaces the secrets "without failing a call", and afterwards "The old secrets, and every token that they signed, are refused" |  | held, in the review of security | **BROKEN:** N53 |
| SEC-14 | SECURITY, HTTP, LIMITS, POSTGRES | The limits before sign-in, on headers, bodies, frames and connections, and the shares of memory |  | broken: S4, S5, S6, X6 | held, by script |
| SEC-15 | ARCHITECTURE | `gateway`: "No client can make it panic"; `types`: "Hostile bytes give an error"; a peer's message that would make Raft panic "is dropped on arrival" (REPLICATION) |  | held, in the review of security | held, tried in part |
| SEC-16 | LIMITS | A module that passes a bound of the compiler's is refused with `bad_module`; "Time and memory differ between machines, so they never decide an outcome." |  | broken: S18 | held, by script |
| SEC-17 | MODULES | `tx.rng()` "is a cryptographic generator"; a module has "no clock, file, socket or thread" |  | not checked | held, by script |
| SEC-18 | POSTGRES, CONSOLE | "A node with TLS takes no password without it"; SQL only reads; the console "changes nothing"; the development site "listens on loopback alone" (ARCHITECTURE) |  | not checked | held, by script |

## Tools

| Id | Where | The promise | How it was first checked | At dce1050 | Now |
|---|---|---|---|---|---|
| TOOL-1 | SIMULATOR | "The same seed gives the same run, to the byte"; "The code is the code that ships"; "It exits non-zero if a seed fails" | D, for the first | broken: T1 | held, by script |
| TOOL-2 | SIMULATOR | `./x planted` "fails unless a seed catches" each planted bug; the feature "refuses to compile without debug assertions" |  | not checked | held, by script |
| TOOL-3 | README, TUTORIAL | `./x demo`, `./x test`, the commands "by hand", and every step of the tutorial work as written |  | broken: T1 | held, by script |
| TOOL-4 | BENCHMARKS | Each benchmark "exits non-zero for a wrong answer, and never for a slow one" |  | not checked | held, by script |
| TOOL-5 | OPERATIONS | "A node with a bad file does not start, and names the key" | D | held | held, by script |
| TOOL-6 | MONITORING | Each alert in `deploy/alerts.yml` rings for what its row says |  | broken: U8 | held, by script |
| TOOL-7 | ARCHITECTURE | The builder: "The same source gives the same bytes"; bindings: "The same schema gives the same files" |  | not checked | held, by script |

## Weaker than the brief

Each of these is a place where a document takes back part of what the brief promises. None of them excuses a failure of the brief's promise. The quotations are of dce1050, and
[the README](../../docs/reference/guarantees.md#their-limits) says which still stand.

| Id | The brief | The document | Seen |
|---|---|---|---|
| WEAK-1 | BRF-1: nothing is visible until it is durable on the primary and a replica | FLEET: "A cluster that was founded by one or two nodes has that many voters in every world, for good", so one founder acknowledges from one disk. RECOVERY: after `node lost`, "if another of its disks has secretly been put back from a backup, acknowledged writes can be lost" | |
| WEAK-2 | BRF-2: acknowledged transactions survive any single machine failure | GUARANTEES: "Restoring a whole virtual machine *with its memory* defeats promise 10". FORMATS: the mark cannot catch "a node that moves to another machine and then returns to its first with the folder that it left there". Each is one machine's failure | |
| WEAK-3 | BRF-2 | GUARANTEES: "Nodes do not lie, and a disk that says it has flushed has." A machine that was replaced and still runs "counts as the harmed copy, and no one may notice it while the world has only two seats" | |
| WEAK-4 | BRF-2, BRF-5 and BRF-6 | FLEET: after a delete, "A node that is cut off from the directory hears late, and two such can serve the world until then", although the name may be in use again | P10 |
| WEAK-5 | BRF-2 | RECOVERY: a rewind drops the poison input "and so is all that was logged after it", and with `--accept-loss` it may undo acknowledged writes. One bad input is no machine's failure, but it stops all three copies | |
| WEAK-6 | BRF-3 and BRF-4: effects equal a serial run, and every replica at N has an identical hash | GUARANTEES: "A copy whose memory is corrupted may answer wrongly until it is caught", for up to ten minutes. RECOVERY: "What it said is not taken back", and some such faults are caught by "Nothing" | |
| WEAK-7 | BRF-12: snapshots and hashes must catch a nondeterministic step | RECOVERY: "A wrong write was overwritten before the next comparison" is caught by "Nothing". GUARANTEES: "When only one voter can run a poison input, the others take its state on trust." RECOVERY: with the third lost, "the peer's state is taken to be right" | N27 |
| WEAK-8 | BRF-5: each client sees positions only increase | GUARANTEES: "A retry's reply names the position where the call first ran, which may be below the client's own." CLIENTS: after a change of node, outcomes "may be reported in another order". HTTP: `?freshness=local` "Reads this node's copy as it is", so a caller who changes nodes can go back | In R |
| WEAK-9 | BRF-5 | RECOVERY: after an accepted loss, "Players who had seen later positions must start their clients again." FLEET: a name can be used again for a world that starts at 0 | P11 |
| WEAK-10 | BRF-8: a failed transaction leaves no trace in state | GUARANTEES: "A timer is consumed, or moved on to its next time, even if its reducer fails." METERING: "A failed call leaves nothing but its log lines." A failure also has a position and a receipt | In R |
| WEAK-11 | BRF-11: runaway logic must be stopped | LIMITS: an account can hold up the world "for 128 ms of metered work, and for longer if the calls are slower than they are metered"; "`disconnect` always runs, however costly it is"; "A query cannot be stopped once it has begun" | |
| WEAK-12 | The brief asks for one primary and two replicas, so two machines of three should serve | GUARANTEES: "with one machine gone for good and another rebooted, a world waits for `reprise node lost`". A copy that has lost its proven snapshot makes the world wait "although two copies can talk". "A second harm in the instant before" a seat has changed hands stops the world | After a power cut with one machine of five left off, 12 of 20 worlds and the directory were down until that command, and served 0.3 s after it |
| WEAK-13 | BRF-7: during failover writes may be refused, but are never half applied | BACKUPS: an import of over 1 MiB "goes in several transactions, and an error says how many rows went in" | |

These take back part of a promise that the documents make themselves:

| Id | The promise | What is taken back | Seen |
|---|---|---|---|
| WEAK-14 | RUN-1: a retried call runs at most once | GUARANTEES: after ten minutes "a key is new again". BACKUPS, RECOVERY: a restore or a rewind forgets every key and session | |
| WEAK-15 | BAK-3: losing the cluster loses about one interval | BACKUPS: "A node that restarts while the directory is down may not archive until the directory is back … and raises no alarm" | P3 |
| WEAK-16 | FLT-2: a dead machine's copies are made again | FLEET: "A copy that has stopped, or a disk that is full or stalled, is not replaced while its node is within reach" | P6 |
| WEAK-17 | SEC-10: no node accepts a revoked token | GUARANTEES: "Except for a status and metrics. Open connections close as each node hears" | |
| WEAK-18 | SEC-2: a player cannot read a hidden row | SQL: "A query's cost can hint at hidden rows" | |
| WEAK-19 | LIVE-17 to LIVE-19: neighbours, throttling and bounds | LIMITS: each item under "What is not defended against". SECURITY has a list of that name too | |
