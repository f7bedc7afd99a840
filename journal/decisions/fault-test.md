# The fault test

The simulator runs the core, but not the sockets, threads and files around it, and it was written by
people who knew the code. This test runs the real binary, and its checker was written from the promises
and the public protocol. [Its description at efa92482](../runs/fault-test-at-efa92482.md) lists what it checks.

All figures are from a busy 32-core machine, whose load average was between 55 and 145.

## Decisions

**The module writes down its own order.** Searching for a serial order that explains millions of calls is
slow, and weak where outcomes are unknown. Here each transaction appends what it read to a hash chain, so
the check is one replay. The chain is copied out while the run goes on, not at its end, so a history that
was shown and later replaced leaves a break in the copy. The order is the server's own claim, but it must
agree with every reply and with the recorder's clock.

**Promise 1 is seen through stalls.** A killed process loses nothing that it wrote, so kills cannot show a
missing flush. But a call that is sent after two disks stop flushing cannot be durable until one goes on.
The same holds while only the primary's is stopped, for as long as another node reports its epoch. Four
planted bugs are caught by this check and by no other.

**Views are recorded as fingerprints.** Each client applies its deltas, and notes a sum of row hashes for
each query after each update. Ten minutes came to 364 MB, the nodes' folders included. Checking four
minutes (837,000 calls) took 6.6 s of processor time and 150 MB.

**One namespace, with an address for each link.** Each node dials each peer at a loopback address of its
own, so one nftables rule cuts one direction of one link. The namespace has no name and ends with the
process, so there is nothing to clean up. The proxy stands at the same addresses.

## Runs

| Seed | Seconds | Calls | Episodes | Primaries seen | Result |
|---|---|---|---|---|---|
| 1 | 20 | 55,922 | 4 | 27 | Failed `protocol`: the recorder's own bug, below |
| 2 | 240 | 836,815 | 71 | 309 | Held |
| 3 | 600 | 1,814,114 | 164 | 671 | Held. The nodes logged 1,564 snapshots |
| 4 | 100 | 294,455 | 20 | 105 | Held |
| 1, debug build on two cores | 30 | 30,464 | 8 | 53 | Held |
| 1, the same by proxy, cuts only | 30 | 37,361 | 13 | 33 | Held |
| 1, `record` alone; all three killed from outside | 12 | 22,008 | | 8 | Held |

These runs found no bug in Reprise. One thing looked wrong without breaking a promise: with one link cut,
HTTP calls to the node that could not reach the primary went unanswered for the test's whole second of
patience, where a quick 503 would send the caller elsewhere.

Longer runs followed, on an idle 8-core machine with links cut by proxy:

| Commit | Seed | Seconds | Transactions | Episodes | Primaries seen | Result |
|---|---|---|---|---|---|---|
| `99c7161` | 1 | 1,800 | 5,885,846 | 632 | 2,380 | Held |
| `3700f95` | 2 | 1,800 | 6,359,398 | 663 | 2,475 | Held |
| `ad211cf` | 3 | 1,080 | 3,470,833 | 378 | 1,379 | Held |

## On separate machines

Three 2-core machines ran the nodes, and a fourth recorded for four minutes. One node lost power, then another, then
all three, and what had not been synced was lost each time. Three partitions followed, one of them one-way. Then one machine was
destroyed and replaced by an empty one, and all three lost power again.

| Commit | Calls | Primaries seen | Result |
|---|---|---|---|
| `99c7161` | 1,042,944 | 23 | Held |
| `570a1b7` | 1,019,362 | 24 | Held |
| `ad211cf` | 1,023,806 | 24 | Held |

The recorder does not know of such faults, so `durable-before-visible` and `catch-up-first` were not tested there.

The first of those commits had [real bugs that the simulator found](../runs/simulator-bugs.md), and this test found none of
them. Each needs several faults within a narrow window, and most need one that this test does not deal.

## Planted bugs

It catches 20 of the 30 that there were. Each was given 1 to 45 seconds at 1,500 calls a second, mostly
with `--only` set to the faults that suit it. The same binary with no bug switched on passed.

| Bug | Caught by, among others |
|---|---|
| `answer-before-primary-flush`, `ack-before-replica-flush`, `send-unclamped-commit`, `skip-log-sync` | `durable-before-visible` |
| `trust-any-disk`\*, `suspect-asks-one-peer`, `suspect-skips-fetch`\* | `nothing-lost`, `catch-up-first` |
| `read-from-deposed-primary` | `fresh-reads` |
| `lose-receipt`, `retry-as-new-call` | `run-once` |
| `ignore-visibility-rule`, `join-misses-other-side`, `resume-misses-removals`, `load-misses-changes`\* | `views-exact` |
| `keep-failed-events`, `load-leaks-events`\* | `events-once` |
| `skip-counter-undo`, `skip-index-undo`, `skip-memory-reset` | `serial` |
| `timer-fires-twice` | `timers` |

\* Missed at first. `suspect-skips-fetch` passed 30 s of the episodes that lose data, and failed in those
with reboots. The other three showed holes in the test, below.

| Missed | Probably because |
|---|---|
| `skip-folder-sync`, `skip-pack-sync`, `manifest-before-packs` | Only a real power cut loses what was not synced |
| `ignore-divergence`, `trim-before-agreement` | No fault here makes a copy diverge |
| `rerun-expired-session` | No client stays away for ten minutes |
| `forget-vote`, `trust-old-acknowledgements`, `run-out-of-order`, `reply-before-view` | Each needs a fault or a reordering within a narrow window, which these short runs did not hit |

Those are left to the simulator.

## What was wrong with the test

- **It blamed the cluster for its own goodbye.** A player closed its client while a change of view was
  under way, and recorded the refusal. Now it waits for that change, which is owed like any call.
- **The old-disk trap tossed a coin** between an old disk and an empty one. Twice running it chose empty,
  and `trust-any-disk` passed. They are now two episodes, and the first old disk catches it.
- **No view was ever loaded on another thread,** since every table was tiny. With 3,000 idle rows and one
  query that must scan them, both planted bugs in that path are caught within 20 s.
- **The probe for progress chose its node at random.** With one link cut, it once took 5.2 of its 10 s,
  and the node that it kept asking was presumably the one without a primary. No run failed, but one
  would have. Now it asks both nodes in turn. A second reader found that this let an answer up to two
  seconds late pass, so the limit is now checked again when the answer comes.

## Fleets, upgrades, archives and tokens

A second reader, who had written none of the code, listed what the documents had come to promise
([GUARANTEES.md](../../docs/reference/guarantees.md)). The changes made to this test meanwhile had weakened nothing. But three promises
about data were unchecked on real nodes: that a restore equals the past, that views stay exact through a real change of
schema, and that a revoked token stays so.

**An operator, and no new episodes.** An episode starts from a whole cluster and ends before the next, so an upgrade dealt
as one would meet only the fault that was written beside it. A client that works all the time meets every fault, also on
other machines, and the decks and their seeds stay as they were.

**Editions that the checker need not know.** The later ones put a constant column in front of four tables, which moves
every key, index and visibility rule. A client takes it off only if its value is right. So the model is unchanged, and a
wrong default or a badly converted row is an ordinary wrong row.

| Planted bug, 50 s each | Caught by |
|---|---|
| `trust-stale-grant` | `revoked-stays-revoked` |
| `migration-misses-deletes` | `protocol`: a publish failed on a unique index that held |
| `archive-manifest-first` | `liveness`: a restore could never be made |
| `trim-before-archiving` | `restores-exact`, but missed at first, when gaps were sought only by restoring to chance positions. Now the archive must list one stretch |
| `patch-converted-tree`, `archive-leaves-gap-open` | Missed. Presumably the first only spoils a snapshot, which is then not used, and the second needs a gap |

| Commit | Run | Seed | Seconds | Calls | Episodes | Publishes | Restores | Result |
|---|---|---|---|---|---|---|---|---|
| `9c4f652` | Plain | 101 | 900 | 3,238,332 | 358 | | | Held |
| | `--fleet` | 102 | 900 | 3,677,696 | 259 | | | Held |
| | `--operator` | 103 | 400 | 1,153,752 | 103 | 352 | 189 | Held |
| | `--operator` | 104 | 400 | 1,381,843 | 143 | 447 | 220 | Held |
| | Both | 105 | 300 | 1,158,096 | 57 | 202 | 167 | Held |
| | Separate machines | 106 | 330 | 1,104,341 | | 206 | 103 | Failed: a wrong binary, below |
| `a4824d4` | Separate machines | 106 | 330 | 1,406,535 | | 383 | 185 | Held |
| | Both | 107 | 300 | 1,107,370 | 44 | 195 | 165 | Held |
| | `--operator` | 108 | 900 | 3,200,373 | 350 | 1,000 | 502 | Held |
| | Both | 109 | 900 | 3,914,064 | 275 | 853 | 533 | Held |
| | `--operator --only storm` | 110 | 300 | 928,595 | 41 | 299 | 159 | Failed promise 1: a wrong check, below |
| | `--operator --only 'lose data'` | 111 | 720 | 2,314,675 | 198 | 707 | 396 | Held |
| | Both, `--only ra`: mostly drains | 112 | 720 | 2,987,316 | 238 | 564 | 440 | Held |
| | `--operator --only storm` | 113 | 600 | 1,739,009 | 79 | 586 | 302 | Held |

A third of the publishes name the edition that is live. The separate machines had the faults of the earlier runs, and an
object store on the recorder's machine. From `a4824d4` on, one was held at revision 1 until the first power cut on all three.

**The wrong binary.** A newer build was put out in mid-run, and the machine that was replaced took it. It spoke another peer
protocol and was turned away. After the next power cut the other two rightly waited for it, to the end of the run. The
chain's last quarter of a second could then not be copied, and the checker called 559 replies lost. With the right binary
the world came back, and the first three of them, which were looked up, were there with their digests.

**The wrong check.** A replica's disk stalled, and the other two went on committing. Then it stood for election, and won once
its disk woke. The checker saw a node follow that epoch during the stall, took the stalled node to have been the primary
all along, and called 2,611 replies premature. A blackout now starts only when the reign is first shown ("Count a primary's
stall as a blackout only from the start of its reign"). The same record then held. On records of
`answer-before-primary-flush` and `send-unclamped-commit`, the old check and the new find the same 1,908 and 2,030 breaches.

### After the last fixes

The whole check was repeated on `b94ed88`. The separate machines lost power three times singly and five times all together,
besides three partitions and a replaced machine. Promises 1 and 10 have no check of their own there, as before.

| Run | Seed | Seconds | Calls | Episodes | Publishes | Restores | Longest wait | Result |
|---|---|---|---|---|---|---|---|---|
| Plain, on a busy machine | 201 | 600 | 1,995,385 | 182 | | | 8.8 s | Held |
| `--operator` | 202 | 600 | 2,155,569 | 227 | 644 | 338 | 1.2 s | Held |
| Both | 203 | 600 | 2,654,258 | 178 | 552 | 355 | 2.6 s | Held |
| Separate machines, with the operator | 204 | 540 | 2,291,979 | | 648 | 321 | 1.8 s | Held |
| `--fleet`, on a busy machine | 205 | 570 | 2,142,068 | 104 | | | 14.1 s | Held |

None of these runs found a bug in Reprise. The earlier commits had real ones that [the simulator](../runs/simulator-bugs.md) found
meanwhile, one of which lost data. So this test shows that the real shell keeps the promises under common faults, and
says little about rare ones.

## After voters became lives

[The new design](../../docs/internals/replication.md) promises things about whole machines, and this test dealt none of those faults. A
reader who had written none of it added seven episodes, and made four things stricter.

- **Caught up means `/v1/ready`.** The test went by each copy's status, which says nothing of the directory. It now waits for
  both. The two rolling episodes wait for `/v1/ready` alone, as an operator would.
- **A rebooted or damaged node is held to promise 10,** where only an empty or old one was.
- **Both machines of one name are watched.** The old one has a number of its own in the record, or two primaries of one name
  in one epoch would have passed.
- **A cut now stays cut.** nftables dropped only the link that the later node dials. But either end may dial, so the earlier one
  could get round the cut once the link had timed out, after about 1.1 s. This was found by reading, and was not measured. Runs by
  proxy had no such way round. Earlier runs under nftables say little about longer cuts.

**A flag, and not a larger deck.** Adding to the decks would have changed what every seed deals, so the episodes come with
`--machines`.

**The old machine listens elsewhere.** Two processes cannot share a port, and a frozen one keeps its own. Its peers still know only
the name's address, so it reaches them by dialling. An outage does not show a blackout meanwhile, since either machine may have the seat.

**Damage is aimed.** Three bits flipped at random may be beyond the fault model: at the end of two logs, or in one entry of all three.
So the test notes where each log ends at a different moment, with a commit in every world between. On three nodes all nine flips of
one run cost committed entries. On a busy fleet those commits took up to 90 s in all, by when the earlier places were probably
behind a snapshot, so there the episode is weaker.

**A wrong guess.** The episode for `node lost` first waited for the lost node to have no `votes` in the list of nodes, and failed. With
three nodes that count stays, since it includes the places that a node is meant to fill. It now waits for the node to leave each
world's `voters`, with the same limit.

The one machine had a load average of 100 to 180, so it was given only 1,000 calls a second. Only `a6ae0f1` was a release build.

| Commit | Run | Seed | Seconds | Calls | Episodes | Longest wait | Result |
|---|---|---|---|---|---|---|---|
| `a6ae0f1` | `--machines --only machines` | 1 | 150 | 168,755 | 24 | 3.5 s | Held |
| | The same with `--fleet` | 1 | 180 | 224,016 | 8 | 10.3 s | Held |
| `1f62948` | `--machines` | 2 | 480 | 513,767 | 93 | 6.5 s | Held |
| | `--machines --fleet` | 2 | 480 | 568,013 | 25 | 20.8 s | Held |
| | A fleet on separate machines, at 4,000 calls a second | 1 | 330 | 1,292,195 | | 4.2 s | Held |

The separate machines were six with two cores each, and a spare. All lost power together four times, once during a partition, and each
lost it in turn, the next as soon as the last was ready. Every cut took the mark and what had not been synced. One machine was frozen,
the spare took its name, and it woke, and later rebooted, beside the spare. Another was destroyed just before a power cut. Five worlds
had a seat on it, and all ten committed within 0.4 s of one `reprise node lost`. A new machine then took its name.

**A real bug, at `50abefb`.** In a 45 s run of `--machines --only machines`, seed 1, an old machine and a lagging copy were waiting for
the third node. When it came, with every entry, both said for a tenth of a second that the world had stopped, and advised
`reprise recover --accept-loss`. Only one copy was harmed, so `no-crash` failed. Nothing was lost.

The new episodes have not been shown to catch a planted bug. `vote-before-catching-up` passed 50 s of them, presumably because a copy
here catches up before the next fault can strike. `trust-any-disk` no longer lets a cluster start.

## After view actors and the forced election

Someone who had written none of the code ran four tests of `26e57ad`, each once, for 30 minutes. No check failed.

| Run | Calls | Faults | Longest wait, s |
|---|---|---|---|
| Six separate machines, with real power cuts | 7,020,992 | 18 cuts of every machine, 5 rolling reboots, 5 machines under another's name, 4 lost | 9.1 |
| `--fleet --machines` | 7,913,356 | 251 episodes | 6.2 |
| `--machines` | 6,948,384 | 522 episodes | 5.6 |
| `--operator --rate 1000` | 1,940,901 | 606 episodes | 2.2, and see below |

On the separate machines, one of the five passes through the faults was cancelled half-way by our mistake. In about half of the cuts of every machine,
one died up to 0.6 s after the rest.

**One restore of 997 hung for 60 s, and the test did not notice.** A node restarted just then, and all three copies were serving. The command ended with "the world did
not answer in time", and its retry was exact. We guess that a gateway's request to catch up was lost, and it is never repeated. The test missed it because a client's
30 s begin only when that client notices that the faults have stopped. Counted from the mending, this run fails `liveness`. Neither is mended yet.

These runs never rewind a world or accept a loss, and use none of the new kinds of query or timer. They have too few players to provoke an invitation or a paused socket.

After two more fixes, another person repeated the three runs on one machine at `22b419a`, for 30 minutes each. No check failed, in 7,906,391, 6,985,119 and 1,893,528 calls.
The longest wait was 5.6 s. The run on separate machines was not repeated.
