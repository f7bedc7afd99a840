# What the simulator found

Seed numbers are those of the day. Any change to the code changes what a seed does, so each real bug
is also kept as a planted one where that takes a line.

## Sweeps of 100,000 seeds

`reprise sim --seeds 0..100000` takes about 9,000 core-seconds, for 1.19 million simulated ones. We had stopped at a
few thousand seeds until then, which all passed. Most of what follows hides from so few.

| Commit | Seeds that failed | Of them, not for liveness |
|---|---|---|
| `99c7161` | 35 | 12 |
| `3700f95` | 24 | 9 |
| `04ed519` | 3 | 2 |
| `570a1b7` | 3 | 1 |
| `ad211cf` | 2 | 0 |

## In the system

**1. A new live query got events from before its swap** (promise 9; seeds 16, 38, 42, 81 and 94 of the
first hundred ever run). When a view's first rows were read by a job, the changes made meanwhile were
appended to them, events included. So a client at position 25 was sent an event of position 25 after it
had been answered for it, but only if the load happened to be large. Events now start at the swap.
Planted as `load-leaks-events`.

**2. Two suspects waited for ever on a node that could talk** (liveness; 2581, 721). A wiped node learns
of its worlds from the directory. If its disk was also full or stalled it never got that far, and
ignored questions about them, so after a power cut the other two could not clear themselves. It now
gives the answer that its empty copy would. Planted as `unlisted-world-is-silent`.

**3. The same, one step later** (3570). The first fix answered `Inquire` and not `Fetch`. A suspect whose
source was wiped in mid-fetch asked it for ever.

**4. A transfer never left a source whose disk had stalled** (liveness; 726, 741). Offers come from
memory and pieces from the disk, so the stalled node was the quickest to offer and never sent. The link
stayed up, which was the only thing watched. Planted as `stay-with-stalled-source`.

**5. A fault spread through a snapshot, and two wrong copies could outvote the right one** (promise 4;
727). One copy ran a call differently while another was away. With no majority it was not caught, and
it lent the returning copy a snapshot of its wrong state. `hash-checks.md` had chosen to lend at once, to
avoid a deadlock. Now a copy that is merely behind takes only a snapshot that a majority has borne out,
and the deadlock is broken from the other side: if none comes, it goes back to its own state and
follows whichever log it can reach. Planted as `lend-unproven-snapshot`.

**6. That fix was too strict** (liveness; 1381, 1469, 1710, 2437, 2823). A suspect is bound to the best log. If that node's
disk had stalled for good, it waited for a proven snapshot that only that node had. It now takes the
other peer's word, in that one case. (The first attempt
recognised a stall only by a transfer that stopped, and missed a disk too stalled to make an offer.) So a window is left: one copy astray, a second both suspect and
behind, and the third's disk stalled for seconds, all at once.

**7. A throttled player stayed barred** (liveness; 228, 368, 431, 1641). Bars were lifted by the world's
time, which stands still while the calendars are behind it. The player was told to retry in 26 ms, for
twenty seconds. My first move was to excuse this in the check, as two wrong clocks. That was the wrong
end to mend: bars now end while the world's time stands still, and the excuse is gone.

**8. A mark vouched for an image from before a wipe** (promise 10; 454, 56177). Nothing in the log was random, so
a wiped log began with the very frames that it had begun with before, and its new mark named a frame
of an old image too. The first frame after any doubt now carries a nonce. The seed had been reshuffled
away before anyone read it, and the cause was found by reading the code; a story in the log's tests
fails without the nonce. Seed 56177 then hit it again, and with only the nonce added, the same run says
"the log is not the one that was last written".

**9. A primary with a full disk never handed over** (liveness; 336). This seed too was lost to a
reshuffle, so the cause is inferred and the fix is not confirmed against it: a peer that had stalled and
then gone idle kept reporting its slow flush, so the primary was never far behind it. That figure now
fades.

**10. A log was dropped for the copy's own unproven snapshot** (promise 4; 19498, 28661, 34897). A copy
that had gone astray then had its log damaged. It loaded its newest snapshot, which was wrong and lay
beyond what was left of the log, and started the log again from it. It now passes over its own
snapshots that the log does not reach, except the proven one. With only that change, the last two
seeds meet the same damage and pass.

**A suspect asked only the peer that had trimmed what it lacked** (liveness; 89237). Both peers had the
same last entry. The one that it chose had only a snapshot, on a disk stalled for good, and the other,
which had every entry, could commit nothing without it. When a question brings nothing, it now asks the
other voter, if that one's log ends in the same epoch and so is the start of the best.

**A removed read copy's snapshots stayed for ever** (94043). Its log was lost while it was leaving, and
the log was all that said that there had been a copy. A node without a vote now lists its snapshots at
each start, and removes those of worlds that it has no log for.

**Two stopped copies could not help a third that had lost its snapshot** (liveness; 14618, 25325 and
12 more). Its log began after their snapshots, and having stopped at a poison input they had no state to
take a later one from. So it could neither run the input nor consent to failing it. A stopped copy that
is asked now runs up to the input again, takes a snapshot, and lends it.

**A stalled primary's heir never caught up** (liveness; 34516, 84238). With acknowledgements held back,
Raft sent one message for each heartbeat, and new entries came faster. A stalled primary whose hand-over
fails now resigns, if both other voters are sound.

**A primary resigned in silence** (liveness; 76587). It said so only when it campaigned, which waits for
a flush, and its disk was full. One peer went on believing in it, and ignored the other's pre-votes. It
now says so anyway.

**A voter forwarded to a former primary for ever** (liveness; 42182). It had missed a hand-over and was
cut off from the heir. The former primary now tells it, so it sends its clients elsewhere.

**Leaving a stalled source took seven seconds for each snapshot** (liveness; 75784), and a wiped node
needs the directory's before it can ask for a world's. A source that reports its own stall is now left
after one unanswered round.

Each of those seeds was run again with its storm unchanged, and the fix switched on only in the calm.
None of the five is planted: they are too rare for a hunt of 20,000 seeds to be sure of.

**Two copies that ran a condemned input outvoted the sound state** (promise 4; 31439, 71034, 77841). Both
had consented, restarted with a fixed binary, and run the input before they learned that the motion was
carried. Their states were thrown away, but their attestations reached the log, so every rebuilt copy
found itself the odd one out. Rounds between a condemned input and its motion now end at the motion.
Three seeds in 100,000 are too few for a planted bug, so a unit test in `executor/checks.rs` keeps watch.

**A damaged snapshot promoted a wrong one** (promise 4; 21953). After a restart, the oldest readable snapshot
of a cut log was taken for the proven one. Here that one was damaged, and the next was of a state gone
astray; it was lent, and the fault spread. Now only a snapshot at the log's base counts as proven. Any
other is lent once a majority bears it out, or after a peer has waited five seconds for that.

**A read copy showed an input that was then condemned** (promise 3; 86245, 90131). It alone had the fixed
binary, ran the input and served. Then it was cut off and removed, so the motion never asked it. A read
copy's new state now shows nothing until a majority of voters has attested as far as it has come, which
takes one round. Planted as `serve-ahead-of-voters`.

**A repair was trusted before it was durable** (promise 2; 15101 at `3700f95`). A damaged pack was mended in place,
and the process died before syncing it. The next one read it well, trimmed its log and built on it, and a power
cut would have brought the damage back. Loading a snapshot now syncs its packs. A test in the disk crate fails
without that.

**A copy in dispute lent its state** (promise 4; 7857 at `04ed519`). That new sync failed once, so a sound copy
asked its peers for any snapshot. The only one up was astray, knew that its hashes were disputed, and lent
one all the same. A disputed copy now keeps its newest snapshot to itself. The first version held back
the presumed one too, and then two disputed copies left the third unable to settle their dispute (73240).

**A throttled player could not get their view back** (liveness; 96123 at `cda2c12`). One query read 4,915 rows,
the seed's allowance was 104 a second, and their socket was then reset, so they were blind for 37 s. The rule was
as documented, and we first took the check to be wrong. But a player whose socket stays up keeps their view
whatever they owe, so the wait punished a lost connection and not the query. Capping the debt would have
raised what a hostile reader gets. Instead a connection with no view may load one every 5 s, and it is added to
the debt: the largest view at that pace is the usual allowance. With the fix switched on only in the calm, the
same storm passes. A unit test in `executor/quotas.rs` keeps watch.

**A client that ended gave out replies beside rows that did not show them** (promise 9; 9818 at `d1a12bb`). It
was holding them until its view was restored, and the game banned the player first. It now loses the view, as it
does when one cannot be restored, and then gives them out.

**One failed read made a copy shun its own snapshot for good** (liveness; 4932, 15334 and 16762 at `d1a12bb`). No
peer that could lend had one. Trying its own again when none comes, switched on only in the calm, mends all three
storms; the keeper was being rewritten at the time, and does that.

**A late retry of one publish cancelled the next** (355 and 360, before live upgrades were first committed). Publishes
now take an idempotency key: see [upgrades.md](../decisions/upgrades.md).
The next six came with the fleet. Each was run again with its storm unchanged and the fix switched on only
at the end. None is planted: the one that we tried escaped 800 seeds.

**A retired founder was never told** (upkeep; 12 and 80 of the first fleet's seeds). Founders left it to the later
to dial the earlier, and no one dials a retired node. They now dial both ways once the directory has moved. It showed only
because a simulated message needs a connection that one end has asked for.

**A joiner waited for ever on a primary that had forgotten it** (upkeep; 413). That primary had dropped its copy and
been given another since the joiner asked it for the log, and their link had never gone down. A copy now asks again
after each step of a move.

**A poison input in the middle of a move could be neither run nor failed** (liveness; 382). The move waited for the
primary to run it, and the motion for the leaver's consent. The leaver was a suspect until the move ended, and was in any
case held behind voters that had stopped. One whose farewell is committed now clears itself, and consents
unless it has run the input. That rested on its breadcrumbs alone, where a voter would also have tried the input again.

**A copy that had left elected a stale one, and committed entries were lost** (promise 2; 9524 at `edb7fe5`). Node 1 was cut off while
node 2 gave up its seat. Node 2 was then wiped, found that it no longer voted, and rightly trusted its empty log. But node 1 still counted it
as a voter, asked it, and won. Raft assumes that a removed node keeps its log. Now every message carries its sender's roster version, and no one
votes for a candidate that is behind a roster known to be committed. With that rule applied only at that moment, the run is the same up to the
candidacy and then passes. It took one seed in 200,000, so it is not planted; a fault should be aimed at it.

**So a leaver consented to failing an input that it had not tried** (promise 3; 53946 at `d5aca7e`). It had been free to run it while it
voted, and a reboot had erased its breadcrumbs. A leaver now runs up to its farewell unleashed, and consents only once it is stopped at the input. For an input after its farewell it is not asked.
Seed 23443 at `254959e` was the same bug, and was at first taken for the check's mistake.

**A joiner showed an input that no voter had run** (promise 3; 742). It had the entry that gave it a vote, not yet
committed, and so stopped waiting for the voters. Had that entry been lost, no motion would have named it. It now
waits until its vote is committed.

**A primary with a full disk never handed over** (liveness; 6570 at `c4c4198`). A disk is compared with those of the voters
of the world that its oldest write is for, and that write was for a world with no voter to compare with. The directory's
voters then stand in.

**Two nodes could not find each other** (liveness; 1860). Addresses are in the directory. One of its voters was wiped, and could
not read it before hearing from the second; that one had rebooted with a stalled disk, and could not read it either. A node
that is asked by a suspect of the directory now tells it where the members are.

**A wrong step that was overwritten outvoted the sound copy** (promise 4; 45). The stray copy took a snapshot while it was wrong,
came right by itself, and the next agreement counted as proof of that snapshot. The third copy borrowed it, attested a round from
the wrong stretch, and made a majority. Testimony about a round before the last agreed one now changes nothing. Such a snapshot
can still be lent; it comes right before its borrower serves. With only that change, the same run passes.

**A suspect's second source was the wrong one** (liveness; 203738 and 213587 at `7e99943`, with the archive forced on). In a
move there are three others to ask, and it took the first that was not the best, which had next to nothing. It now takes the second
best. Both storms pass with that switched on in the calm.

**A new world went to a dead machine while a live one was draining** (upkeep; 15743 and 62298 at "Keep announcing in large runs
while the world is behind"). Placement ranked draining as worse than down, so the world began with two voters. One rebooted and waited
for the dead one, so there was no primary and no repair, and the lasting fault then took a second. In 25097 the same choice, beside a
loss that the directory had not heard of, founded a world on two dead machines, which the row for 617 below excuses. Down is now the
worse. With that changed for only the world in question, the first two elect a primary within 40 ms and pass. A test of placement keeps
watch, and no planted bug.

**A voter served a view that had stopped** (liveness; 306229 at "Journal a world placed on a dead machine…"). The primary handed over to a
node that the third voter could not hear. That one went on believing in the old primary, which corrected it only when it forwarded a
call, and its player made none. A deposed primary now says so once it knows its heir. With that switched on for only that epoch, the voter
turns its player away 0.7 s later and the run passes. It is said once, so a reset of that link in the same instant would bring the wait back.

**A copy asked only a dead peer for a snapshot** (liveness; 14564 at "Journal a world placed on a dead machine…"). To spare the primary it asked the third voter for three
rounds, though that one was out of reach and the world could commit nothing meanwhile. The operator restarted it every two seconds, to vouch for
a world that it could not yet know of, so the fourth round never came. The primary is now spared only if another voter is within reach. The run is
the same until after the storm, and passes. So do 17103 and 56977, which were this too.

**A copy that was far behind never asked the one peer that could help** (liveness; 32027 at "Journal a world placed on a dead
machine…"). Its roster had a move announced. The joiner had the next roster too, which gave it a vote, and was elected. It could commit
nothing without the laggard, which asked only the voters that it knew of for a snapshot: one was gone for good, and the other had none
recent enough. A copy now asks the primary as well. Asking every member also cured the seed, but would let a stopped copy take an
unproven snapshot from a node with no vote. We had guessed that this seed and the last two were 4843 again. To keep their storms
the same, each fix was switched on only at the calm: each seed passes with its own fix, and fails with only the other.

One more came from a profile: making a zstd context for each block was 7% of all samples, since it
asks the processor what it can do, which a virtual machine makes slow. Each thread now keeps one.

**A replay that halted at a position skipped the rest of that tick's bookkeeping** (seed 234, at "Restore worlds
in the simulator's storms…"). The tables were right, but sessions that the same tick expired were still there, so the
receipts' hash was not the one that the copies had. It now stops only before a step that would take a position.

## In the simulator

Each of these was a check or a generator that asked for more than is promised.

| Seeds | It complained that | But | Now |
|---|---|---|---|
| 69 | A node voted twice in an epoch | The first was for itself, unheard by anyone, on a disk that was then wiped | A harmed disk's votes for itself are forgotten, unless it won |
| 379, 1107, 1718, 1801 | A node answered from before what it once held | A retry's reply names the original position | For an outcome, the copy's own position is what is checked |
| 742 | No progress under a lasting cut | A node that was handing over exited just after the storm, and came back a suspect | It exits before the lasting fault is chosen |
| 1597 | A query's JSON differed | The comparison let `null` match a struct, and paired the wrong rows | It does not |
| 106 and 23 more | `mischief` broke its invariant | That invariant is there to be broken, and made-up calls found how | The mix ignores it, and a test requires `--module` to find it |
| 545 and 7 more | A caller was never served | It was thinking for longer than the bound | No one thinks long in the calm |
| 1485 | A primary had too few durable votes | The voter had synced a later epoch instead | That counts, unless it voted for another |
| 1486, 2081, 2294, 2892 | A player was never served | The game had banned them | That is an answer, if the model turned that player away too |
| 2865 | An entry had no primary | A copy with no state can lead, and calls itself stopped | The first to log an epoch's entries is its primary |
| 2425 | A publish never got in | The seed's limit on uncommitted bytes was smaller than the module | The limit is drawn above it, and `Tuning` says that it must be |
| 927 | Two primaries | Two disks had been wiped: before any election, "has caught up in every world" was true of nothing | It is asked of every listed world |
| 13076 | The store panicked | It was the simulator, walking a tree that it had already corrupted | One bit is flipped in any one state |
| 1837 | A trimmed log had no good snapshot | One node was both damaged and astray, and counted as caught up when it had loaded its wrong state | It counts once the state is right |
| 50236 | A keyed call ran and its caller was never told | Its receipt had expired in a leap of the calendars, so the retry was a new call, and that was condemned | `condemned` counts as a key's answer, and must be given for the key that the model condemned |
| 87506, 59968 | A read copy was primary | The real one was deposed in the turn that elected it, having sent an entry that it never logged | Whoever sends an epoch's entries or heartbeats is its primary. A first attempt inferred this from votes, and was weaker |
| 41, and 727 again | The run took minutes | Made-up calls set 1 ms timers and filled tables, and the plain model copies a table for each write | Where timers can repeat, made-up spans are at least 20 ms, and 200 ms once one is that brisk; bulk writers are seldom called past 300 rows. This narrows `--module`. Faster timers come from Lanternfall, whose tables they do not grow |
| 6 and 19 more | An entry was on too few disks in the middle of a move | The next roster had been appended in the same turn, and the check had not seen it yet | A turn's writes are shown to the checks first |
| 70 and 5 more, 2609 | A disk had lost what it synced | It was harmed, and counted as healed when it was gone for good, or still had a damaged snapshot of a world that it had left | No disk that is gone is audited, and healing waits for leftovers to go |
| 764, 1201 and 3 more | A retired node did not exit | It had been wiped, knew no address, and no one calls a retired node | It must only if it can find the directory |
| 1028, 10535 | No progress | Two copies were lost: a world founded on a dead machine, or a crash for good beside vanished snapshots | Those are not drawn |
| 4070, 4331, 15216 | A suspect waited for ever | Its world was founded on a dead machine, and no one may vouch for a harmed disk | A disk has lost nothing of a world whose log it never had |
| 617, 15348 | A world was never repaired | It was founded on two lost machines that the directory still took to be up | Such a world owes nothing, if it never had an entry |
| 248 | A keyed call was condemned and its caller never told | The owner's condemned input was not a call | Only calls are counted |
| 5505, 10566 | A client was never served | Five of its eight addresses were silent: machines that had never joined did not get their power back | They do when the storm ends, and refuse connections |
| 14222; and 200369, 209056, with the archive forced on | An entry was on one disk | The holder had been struck off for meeting a former primary, or for dropping a deleted world | Only a harmed disk is, on meeting the latest primary. The last two were read from their traces, and not run again |
| 20027, 94443 | A world never served | It had been founded on a lost machine, and the lasting fault took a second | No fault lasts while a world is short of a machine |
| 39564 | A rolled-back voter trusted a short log | It had left. Its farewell was committed, but a poison input kept every copy from running that far, and the ledger learns of commits by execution | A copy is no voter if it has recorded a roster without itself that the primary and a quorum have synced, and no later one seats it |
| 4843 | One fixed binary was not enough | It was on a leaver, which had lost its vote and runs only what a voter has. The directory still lists such a node as a voter | The operator goes on until one that stays has it |
| 99924 | A world never served | Two of the directory's voters were ended in mid-move. The move finished, and the directory founded a world on those two | They count as gone, so such a world owes nothing if it never had an entry |
| 12198 at `edb7fe5` | A retry was throttled, and the model said that it had run | It was throttled the first time too. The model learns from the reply whether a caller's crowd is barred, and that player had no connection to be replied to | With no reply, it goes by whether anything ran. A bar must still be in force, and the retry must still match |
| 71417 at `edb7fe5` | A copy showed an input that no voter had run | It was a leaver, and the input came before its farewell. A motion needs its consent, and the move did not end until the primary was past the input | A leaver counts as a voter during its farewell, for the entries before it |
| 12127 | A copy had a state that the history did not | It said that it served just before it ran a poison input | It stays in doubt until it has run it |
| 1652 | A world kept a voter that was to be replaced | The lasting pause had found no process to pause | Only a fault that struck counts, which is stricter |

Seed 72 (one disk wiped, another stalled for good) has the shape of bug 6, but was reshuffled away
before it was read.

Two conditions were set in advance and not after a failure. A disk that stalls for good is not chosen
if it and a harmed one could be the only two with some entry. Nor is any lasting fault while a copy is
astray elsewhere, since it takes both of the others to outvote it.

**The archive's check did not count a machine that is gone for good** (orchard seed 6379, at "List the clients' entry in the
journal"). Two voters had no room to wait for a store that hung, and the third was lost with its disk, so no one had the
entries. `BACKUPS.md` admits that gap. The check excused a wiped disk and now excuses a lost one; the snapshot that bridges
the gap is still owed. At that commit the seed then passes, by the same events.

## A second reading of the corrections

Each change that followed a failure was read again, apart from its writing, and asked two things: was
the test wrong, and is the new one as strict? This was a reading, and nothing was built for it.
Later ones are in the next section.

| Change | Verdict |
|---|---|
| 69, votes for itself | Was weaker: it also forgot epochs that the node had won. Now as strict |
| 379, a retry's position | Was weaker: queries and views too were no longer judged by the position that they showed. Now as strict |
| 742, exiting in the calm | As strict. Progress is not owed with one node cut off and another suspect |
| 1597, JSON | Stricter |
| 106, `mischief`'s invariant | As strict. It has only that one, and a test requires it to be found broken |
| 545, long thoughts | As strict. The bound is the same, and a quiet spell still follows |
| 1485, a later epoch | Was weaker: a voter counted even if it had voted for another. Now as strict |
| 1486, banned players | Was weaker: one ban excused anyone's refusal. Now it must be that player's, except for a new guest, who has no name to check |
| 2865, a stopped primary | Stricter: such a primary's votes are now counted too |
| 2425, uncommitted bytes | As strict for what ships, which allows twice the largest module. Limits under 512 KiB are no longer tried |
| 927, two wiped disks | As strict. The run was outside the fault model |
| 228, a bar and frozen time | The excuse hid bug 7, and is gone |
| 13076, a second flipped bit | As strict. The panic was the simulator's |
| 1837, caught up but wrong | The check was wrong, and the new one is a little weaker. It waits for a state that has *never* been wrong, so a copy that comes right by itself stays excused from the audit of its disk. It should wait only while the state is wrong |
| 9593, 14618, the fixed binary | **Weaker, and the test was right.** `RECOVERY.md` says that any one voter will do. That voter had lost its snapshot and fetched for ever, though its peers had sound older ones. The strict test stops at the first voter with the fix, harmed or not. Since reverted, and both are fixed |
| 41, small worlds | Weaker. The slowness was the model's, and the workload paid for it. Most is restored: bulk writers are held back only past 300 rows, and Lanternfall now and then has timers of under 50 ms. A module with repeating timers still gets no made-up span under 20 ms |
| 928, a condemned offer | As strict. The model requires `check_items` to fail from then on, every table is still compared, and `RECOVERY.md` admits the loss |
| A snapshot while a poison input's fate is open | Was weaker: it passed unseen, and could be gone by the last audit. It is now kept and judged afterwards |
| Only placed copies owe progress | As strict. A removed copy owes the removal of its state, log and snapshots |
| A read copy's emptied log | A little weaker than it could be: it is excused without asking whether the copy was removed. No promise rests on that log |
| 87506 again, and 59968 | At least as strict as before either change: every old check stands, and each sender of entries or heartbeats is checked too |
| Only a proven snapshot replaces a sound voter's log | A new check. It is off once any disk has been damaged, and while there is a poison input |
| Real processes: an old disk's refusals | Stricter: they are watched from the restart |
| Real processes: both replicas stalled | As strict. The silence is unchanged, one replica must be enough for an answer, and every call must still get through |
| Real processes: the end at `cluster down` | Was weaker: any end passed, even a panic. Now it is a clean exit or the kill |
| 50236, a condemned key | The check was wrong: a retry after its receipt has expired is a new call, and may be condemned. Stricter: that answer went unchecked, and must now be for the key that the model condemned |
| 87506, a deposed winner | The check was wrong: the first to log an entry need not be its author. The new one is a little weaker. It infers the author from the votes, so a second primary that is deposed in its first turn would pass, if the winner too has logged nothing and moved on. It should credit whoever sends the entry |
| A snapshot's power cut: the disk works again | The test was wrong: its disk still refused every sync after the restart, which showed only once loading synced. As strict. What survives is settled before the disk works again, and the steps, seeds and assertions are the same |

Four of those have since been made strict again. A harmed copy is excused only while its state is wrong (1837).
A log may be found empty only if its node had asked for that, and it may ask only if the directory has removed
the copy. No made-up span is raised to 20 ms (41). And an unproven snapshot is excused only by damage to a
voter's snapshots of that same world, or by lying beyond that world's poison input.

**The list of failed seeds proves little.** A seed repeats its failure only at the commit where it
failed, and the draws have changed many times since. Today the list is so many more arbitrary seeds,
and its test passing does not show that any fix holds. The list and `SIMULATOR.md` say that runs change,
but lean on planted bugs, and bugs 3, 6, 7, 9 and 10 have none. Three failures (72, 336, 454) went
away in a reshuffle with nothing mended, and 454 was a real breach of promise 10. Seed 401 has no
recorded story. Keeping each seed's commit beside it would let it be run again.

## An independent review

Every change to a check, a fault test or a generator between `cda2c12` and `b94ed88` was read by someone who wrote none of them,
with the same two questions. Only 23443 and 53946 were run again. No seed left the list, and no fault's weight fell.

| Change | Verdict |
|---|---|
| 23443, a leaver need not have stopped at a condemned input | **Weaker, and the test was right.** It switched off the very check that had found 53946. At `254959e` the seed fails, and passes with only that bug's fix. Restored |
| The poison tests' `cfg(debug_assertions)` | Had slipped on to another module, which a release build then left out. Put back |
| 764, 1201, a retired node's exit | Weaker, with three voters too. The limit is real, and `FLEET.md` now admits it |
| 1028, 4070, 617, 15348, 99924, worlds founded on dead machines | Outside the fault model. But in 25097 this excuse covered a real fault of placement, which other seeds found |
| 10535, 20027, lasting faults that are not drawn | The tests were wrong. The new guards are wider than they need be: a gap in any world forbids a lasting fault on any node |
| Vouching every 2 s of the calm | A little weaker. It is only for intact suspects beside a silent member, but its restarts could hide a hang. So could those that end a roll-out |
| 60 s for upkeep | Clients and copies must still be served within 20 s. In a fleet, a read copy's arrival and removal now get 60 |
| Seeds with a fleet | Two in five, and five kinds of fault are new, so a sweep tries each old case on three nodes less often |
| Large tables compared by written rows | Every row that either side wrote is still compared. Other indexes are audited less often past 512 rows |
| `query_too_costly`; a throttle on the greedy; 12198 | The model takes the world's word in a few more cases, each behind a condition that it checks |
| 12127, 71417, 39564, 4843 | The tests were wrong, and each new exception is narrow. A later condemnation of what was shown still fails |
| 14222, 53387, a holder struck off | Narrows a new check. Promise 1 is still checked more strictly than before it |
| 6379, a gap in the archive | The check was wrong. All three voters must have lost the entries, and the bridging snapshot is still owed |
| 248, 355, 360, 5505, 1652; rosters in the ledger; `audit_reset` | As strict, or stricter |
| A repair cut short | Fails every step, where the old test tried one. It spoils one pack and not all, which is the case that can seem whole |
| Real processes: a stalled node that wins an election | The inference was wrong. For a primary that reigned before its stall, the span is the same |
| Real processes: publishing again | It no longer closes sockets, and must now leave every view undisturbed |
| Two hot worlds; the drain, browser and fleet-benchmark stories; copying the fixed binary | The tests were wrong, and their assertions are the same. The first does not try a load near the threshold for a move |
| A refused publish | A little weaker in the world's own test, which takes any failure. The cluster's still requires `bad_module` |

The new code for upgrades, restores, retention, moves, look-ups and fuel was read too, and had one bug. **A restore's module was not
checked as a published one is.** With a visibility rule that named no column, all three copies stopped as the world opened. It is now
refused before a world is made for it, and a cluster test fails without that.

## After voters became lives

A sweep of 30,000 seeds left 24 rare failures, which were read one by one at the commit that had them. They play differently now,
so a fix is shown by a scenario where there is one, and not by its seed. None had lost or shown a wrong transaction from a sound copy.

| Seeds | In the system |
|---|---|
| 105998, 123602 | A node that had left was alone in knowing so, and had the longest log. It could not lead, and refused the vote that the others' joint configuration needed. A hello now commits the entry that it names |
| 106268 | A world was founded on a node that had joined and never started. `node lost` had no disk id to fence, so it did nothing for that seat |
| 101098, 101515, 104494, 127310, 103743, 114816, 101822 | After `--accept-loss`, a primary took a present voter to have left, and committed on two disks without it. Either the directory had not heard of a move, or a wiped voter of the directory did not know that it was one. A node that is up has now left only if it says that it has no copy |
| 212016, at a later commit | That was not enough: a wiped voter has no copy until the directory answers, and said so. It now also says whether it is meant to have none |
| 103634 | A scrub ignored damage to a segment that was on its way out, so the log seemed mended one flush before it was |
| 120532 | A voter gave up archiving entries that damage had taken, and did not think again when a peer sent them back |
| 212640, at a later commit | A node dropped its copy while the world had no primary, so its players were never detached. A primary now detaches those of a node that has no copy |
| From reading 103209 | A rebuilt directory announced itself only when its tables changed, so a wrong listing from a later position could outlive the rebuild |

| Seeds | In the simulator |
|---|---|
| 115285 | A node that had lost its log was counted as healed while it was still down, so the loss was unexcused when it started |
| 103209 | A wrong directory let a revoked token in, and was rebuilt before the answer left. Such requests are now cut off, as callers' always were |
| 100145, 112799, 112812, 107278, 126976 | A wrong directory refused an order or a step of a restore. Its refusals are now kept from them, as from every other client |
| 128090 | A wrong directory listed a world, and its node started an executor with no state and no log. That is now allowed, on that node alone |
| 107536 | A wrong directory named node 0, and the network took that for a machine |
| 106268 | The operator did not declare lost a machine that had never started |
| 1688, 28812 at `520c24d` | Two nodes that started with nothing between them took one hash of the trace as their nonce, and so one id in Raft. A real node asks the kernel |
| 656 at `e954853` | A machine lost power for good just after its snapshot had rotted, and was still expected to mend it. Excusing a dead machine only tripped the next check. The rot is meant to be a run's last fault, and now is |
| 114695 | A second copy was harmed beside a stale founder. [That had been corrected](../decisions/checking-lives.md) since the sweep |

Two were left. In 127132 a machine was lost, and the primary that replaced it was wiped in the instant after the last step was committed.
The hello of a copy that had heard should now save that seed, but if no copy has, the world stops and asks for `--accept-loss` although it lacks nothing.
In 120942 a wiped voter was cut off for good from the directory's primary alone. It makes no copy without a fresh read of the directory,
so a world whose other voters had rebooted waited for it, and said only that it knew of no primary.

Seed 231847 fails at `82e6e91`: a world is rewound past a poison input without `--accept-loss`, though copies had shown that input. It looks like 29462 below, and was not replayed.

## Five seeds at `520c24d`

| Seed | What happened | What was done |
|---|---|---|
| 26424 | A primary was deposed with a heartbeat still queued, which left after the hello that said so. A voter that could not hear the heir believed in the old primary again, and its views stood still | It is 26078, below |
| 13988 | A keyed call ran, its answer was lost, and the retry came after the receipt's shortened lifetime. The game's `connect` refused it, and the simulated caller took that to mean that it had never run | The check was wrong: [HTTP.md](../../docs/reference/http.md#errors) says that a refusal settles no call in doubt. Such a run is now counted, but only if the model holds that very refusal as the key's new receipt |
| 27941 | The audit found a flipped bit in a directory, and the copy was given up. The gateway keeps its listing, a frozen view of the same memory, until the new copy has caught up, and it panicked on it | Open. The listing should go with the copy. An empty one will not do, since revoked tokens are found by comparing each listing with the last |
| 14784 | A player's live query was too costly to follow at each of its attempts, in a world that ran over a thousand transactions a second. The node closed it each time, as [LIMITS.md](../../docs/reference/limits.md) says | Open. The check owes every player a live view, even that one. The fix for 26424 reshuffles this seed, which now passes by chance |
| 18675 | A wiped voter was cut off for good from the directory's primary, so it made no copy, and a world waited for it | Open. It is 120942 again |

## A sweep at `520c24d`

**The simulated operator asked too few copies before a rewind** (in the simulator; 29462, 17753). It asked the voters and the read copies.
A copy that was joining (29462) or leaving (17753) had a fixed binary, and had served beyond the poison input. `reprise rewind` asks every copy
that the directory lists, and would have wanted `--accept-loss`. The simulated operator now asks the same copies. The check is unchanged.

**A heartbeat followed a resignation** (in the system; liveness; 26078). A primary of the directory queued a heartbeat and stepped down in one turn.
Its hello left at once, and the heartbeat after it. A follower without a seat believed in it again, and the next primary had never heard of that
follower. A copy that has said that it no longer leads now sends no append or heartbeat.

## 500,000 seeds at `b2f4cbd`

Of seeds 1,000,000 to 1,500,000, 98 failed and 33,646 needed an operator. 59 of the failures were liveness or upkeep. After the one fix below,
18 of seeds 2,000,000 to 2,100,000 failed at `8cf43e3`, 12 of them liveness or upkeep. We did not run two million: they would only have repeated
these. The table has the 39 others of the first sweep. They are sorted by their errors and their faults, and we read only a few of the traces closely.
The states are as of then: [the last section](#the-rest-of-those-seeds) has what became of each.

| How many | Seeds | What happens | State |
|---|---|---|---|
| 16 | 1127915, 1203732, 1163726, 1217471 | A bit flips in an *index* of one node's directory. The hash covers rows, so a majority attests a listing that this node then reads wrongly. It takes a wrong floor or another world's founders, refuses a world that exists, or exits as if retired | **Open**, and the commonest. It is within the limit on corrupted memory in [GUARANTEES.md](../../docs/reference/guarantees.md#their-limits), but a wrong floor, configuration or order (1141264) is written to the log and outlives the rebuild. Placement should read rows in a way that the hash covers |
| 6 | 1318216 | A wiped node's disk is stalled, so its new life never reaches the disk or the mark. It is then given back the disk that the mark still describes, and resumes that life | By our reading harmless: the life between could flush nothing, so it neither voted nor acknowledged. The check is unchanged |
| 5 | 1459239, 1426781 | A node is given another binary after a rewind has asked the copies and before it deletes the world, and the world runs on | Fixed by [a fence in the log](../decisions/poison.md#the-fence) |
| 4 | 1055527, 1286032 | After `--accept-loss`, a primary is elected by fewer votes than the check allows. In 26219, at `e954853`, that was a rolled-back copy of a deleted world | In these two as well, the world had been asked to be deleted. [The command for the directory reaches every world](../decisions/forced-election.md#the-seeds), and the check did not know |
| 1 | 1157452 | After `--accept-loss`, two empty founders elected one of themselves, although a voter that the directory did not yet list had told them of the whole log | Fixed: any better log that has been heard from is waited for |
| 1 | 1061828 | All three voters of the directory were wiped, and `--accept-loss` started it empty although other nodes follow its log | Fixed by [the forced election](../decisions/forced-election.md) |
| 1 | 1197260 | A copy was dropped and made again in one epoch, and its disk then held no vote | By our reading harmless, since it is a new life. It was meant to inherit the vote |
| 2 | 1175833 | A query that the check calls good is refused as too costly | Not diagnosed |
| 2 | 1471024 | An order is refused as malformed. In this one a directory had run a call differently | Not diagnosed |
| 1 | 1087208 | A keyed call ran that its caller was never told of, as in 13988 | Not diagnosed |

In the second sweep 2046627 is new: a proven snapshot's pack is missing, on a node whose snapshots had been made to vanish. It is not diagnosed.
Nor are the liveness failures, one by one. Of seven that we looked at, five had a node gone or cut off for good, and a world that asked for `node lost`.

With 1157452, accepting a loss has had five patches, and six of these seeds and 19219 are in it. It has since been
[redesigned](../decisions/forced-election.md).

## Still open

Three sweeps of seeds 0 to 100,000 followed the fleet, upgrades and the archive: 18 failed at `d5aca7e` (of the 90,000 that were read; it was later rebased as `252b478`), 9 at `edb7fe5`, and 1 at `590de58`.
Each change reshuffles the seeds, so each sweep was a new sample. The second still found a way to lose data, so a longer one may find more.

Three entries that stood here have gone with [the design that they belonged to](../decisions/lives.md): suspects that waited for a tombstone, a snapshot that was
proven by a later comparison, and a resignation that was sent only once.

**No planted bug guards the latest fixes,** 9524's above all. Each needs a fault aimed at it.

Seeds 46632 and 9593, the spread of a fault through a snapshot, a read copy on another binary and a repair whose sync failed were
all listed here, and [proven-snapshots.md](../decisions/proven-snapshots.md) says how each was closed.

## The rest of those seeds

All 71 liveness and upkeep failures of the two sweeps were then sorted by the last state of every copy, and the others were read again. Each scenario
that is named fails without its fix, under every seed that we tried unless a share is given.

| Seeds | In the system | Shown by |
|---|---|---|
| 1127915, 1203732, 1163726, 1141264 and 17 more | A flipped bit in the directory. [Each listing is now audited](../decisions/auditing-the-directory.md) | `flipped_founders`, `flipped_floor` |
| 5605886, later | A node that ran another's retirement wrongly exited at once. It now waits for a majority's hashes | `wrong_node_retired` (5 of 12) |
| 1197260 | A copy that was made again kept its epoch and forgot its vote, and then wrote that down | `voter_returns_in_its_epoch` (7 of 12) |
| 1318216 and 5 more | The mark went on naming a life that had ended, until the next was durable. It is now spoiled at once | A test of the log |
| 120942, 1025332 and 10 more | A node that is cut off from the directory's primary alone could make no copy. When a world asks for one, it now asks a voter that it reaches to take over | `wiped_voter_cut_off_from_the_directory` |
| 1041115, 1122915 and 5 more | After a power cut, every log of the directory had a hole. Its voters were not founders, so no node knew an address, and **the cluster stayed down for good**. Each voter now keeps the others' addresses in a file | `holes_in_a_moved_directory` |
| 1352530, 2020742 | A snapshot rests for as long as its last step took, and a step seemed to take the minutes for which the machine was frozen. A rest is now at most 2 s | `frozen_in_a_snapshot` |
| 1221298, 1391806, 1447430 | A sound voter was moved off while a wiped one was coming back, and the joiner's disk filled. A move now waits for a voter that is within reach to be seated. It still does not wait for one that is down (6603570, later) | A scenario of the protocol |
| 10311327, later | Rounds of hashes came oftener than copies attest, so two voters picked different ones for ever, and no joiner was seated. The tuning that ships cannot do it | `two_voters_out_of_step` (11 of 12) |

| Seeds | In the simulator | Now |
|---|---|---|
| 1028771, 1142309 and 9 more | Once the operator had switched off one end of a cut link, the other end still counted as ailing, and was expected to lose its seats | It counts as sound, and so owes all that any node does |
| 1063991, 14784 and 4 more | One seed in twenty cuts the limit on a view's changes from 512 MiB to at most 2,000 bytes, and a game's timers then keep a view beyond it | In those seeds only, and only while the world has a timer, a player who is told so in the calm watches less, and is still owed a live view. With that limit forced on 800 seeds of `mischief`, 21 failures became 8: see below |
| 1152328, 1163188 | The directory's last entries created a world, which no node could be sure of | A world that is created after the directory was felled owes nothing |
| 1175833 and 1 more | By our reading, three tables of a few hundred rows joined into more than a player's query may hold | The refusal stands only for a player, and only if the model's result has 20,000 rows. Our first rule counted matches, and so excused a `LIMIT` |
| 1087208 | By our reading, an attempt that was in doubt ran after the refusal of its retry had expired. Only the other order was allowed for | The key is left out of the count, still only if the model holds that refusal |
| 1471024 and 1 more | A wrong directory refused an order, and was given up before the answer left | As many answers are excused as the node then owed |
| 2046627 | A power cut brought back a manifest that had been made to vanish | It stays gone |

A scenario that has lost a voter for good no longer leads another copy astray, since it takes two copies to outvote one.

One check is stricter: a disk may not withdraw a vote within its epoch. Every seed plays differently now, so the corrections for 1175833, 1087208 and 1471024
have not been tried on the failures that prompted them.

These are diagnosed and not mended. The check still fails each of them.

| How many | Seeds | Why the world waits |
|---|---|---|
| 8 | 1182381, 2037334, as in 127132 | A machine was lost and replaced, and another was wiped in the instant after the last step was committed and before any disk knew. The simulator takes the first harm to be over. The survivors cannot, so they have two. Going by the uncommitted entry is unsafe, since another copy may not yet know even the joint one to be committed |
| 2 | 1093747, 1403445 | A world was founded on a node that never made its copy, and whose life had ended, and a second founder was wiped within half a second |
| 1 | 1189588 | A wiped voter needs the directory, which had two faults of its own |
| 1 | 1483201 | A link was cut for good while the directory moved on to both its ends, beside a lost machine |
| 2 | 1236779, 1300560 | A player was throttled for ten seconds, twice running. By our reading it and another were paying off made-up costs from one reducer's credit |
| 8 of 800 | With the limit on views forced | **A fault of the client.** It restores its old view before it makes any change to it, so a game that is told to watch less cannot. A waiting `Replace` should take the restoration's place |

The other 11 came after `--accept-loss`.

After the last of these fixes we ran 64,000 fresh seeds, and not two million. One failed: 12011883, which is like the first row above.

With the narrower excuses we ran 20,000 more, and two left someone waiting. 21004973 is the fault of the client in the last row. In 21006884, by our reading, a request
to join that had been held up listed a retired node again, under an id that no machine has. Two worlds were founded on it, and after a power cut they rightly
asked for `node lost`, which the simulator's operator does not know to give for such an id.

## 240,000 seeds at `26e57ad`

Of the 31 seeds that failed in this sweep, 27 left someone waiting. Each was replayed at that commit, and its trace was read beside the code. No fix was tried, so every
cause is a reading, and those that the trace does not show directly are called guesses. In none did a check find an acknowledged write lost or a wrong
answer. The other four are failures of safety, and are not in this table.

| How many | Seeds | What happens | What is wrong, and the missing rule |
|---|---|---|---|
| 11 | 31100278, 31304726, 31607713, 31703409, 31706754, 31905286, 32303205, 32403551, 32609286, 32807830, 32909505 | A caller publishes a module that needs revision 4. A listed node is gone for good, so the cluster stays at 1, and the caller repeats its `unavailable` for ever. `node lost` does not take a node off the list | **The simulator.** [OPERATIONS.md](../../docs/operate/operations.md) says to retire such a node, and the check on revisions excuses this very case. The check on callers is older than the refusal. Whatever needs a revision is owed only when the revision is: the operator should retire the node, or the caller make do with a module that the cluster can run. The error could also name the node that holds it back |
| 7 | 31005413, 31408700, 31508280, 31900072, 32101434, 32906411, 33008149 | A world is fenced for a rewind, and the operator then chooses a fixed binary. One voter is wiped (in 32101434, newly joined) and needs a snapshot. Its peers offer one and read its pieces, but never send them. They have rebooted, so nothing commits without that voter, and so nothing can lift the fence | **The system.** To keep a fenced copy from taking a new state, `take_part` skips all of `Keeper::advance`, which is also what sends the pieces. A fence must stop a copy from taking a state, and not from lending one. **Since fixed.** Three of these seeds still told the same story, and pass only with the fix |
| 3 | 31309223, 31407766, 32206151 | Every node loses power just as a move ends, and the survivors know only the joint configuration to be committed. In its outgoing half one voter is wiped, and the leaver then dies, is cut off or fills its disk for good | **The simulator,** and like 127132. We guess that the move's last step is the later entry that had reached at least three disks. The simulator then no longer counts the leaver as a member, and allows it a second harm. A lasting fault should go by every configuration that a survivor may still hold, as the check on progress does |
| 1 | 32403176 | Two machines are lost, one from each half of a joint configuration, and the rest have rebooted. The operator declares one lost. The world asks for `node lost 5`, and never gets it | **The simulator.** Its operator looks for one machine whose loss would be enough alone, and leaves out those that it has already declared. It should count them, or do as the error says. We did not try whether the world then serves |
| 1 | 33006362 | A world is founded on id 5, which no machine has, just after node 4 was retired. After a power cut it asks for `node lost 4`, by that id's name | **The simulator's operator,** as in 21006884. That a delayed request to join listed the name again is a guess. |
| 1 | 33100448 | One voter's log is damaged, and then the other two lose theirs. After `--accept-loss` the first leads, but the others look for a snapshot for ever, none is offered, and nothing commits | **The system, beyond the faults that it is promised to bear.** We guess that the leader's log begins after its hole and beyond its proven snapshot, and that it has nothing else that it may lend. Proving a new one takes a commit. After an accepted loss the winner's state should count as proven, since there is no other. Meanwhile the world's last writes are on one disk |
| 1 | 31008997 | Two voters lose their logs, and the operator accepts the loss ten times to no effect. Two copies have the whole log, and the tie goes to node 4, a former voter. It takes node 2 to be out of reach, although that is up, so it does not stand, and the voter leaves the election to it | **The system,** also beyond those faults. We guess that node 4 does not ping node 2, since it is no longer listed as a copy. A copy should leave the election only to one that says it will stand. The whole log is still on two disks |
| 1 | 31309195 | The operator gives a fixed binary to one voter, sees it serve and stops. A move takes that voter off 0.2 s later, and the three that are left have all stopped at the poison input | **The simulator's operator,** as in 4843. It should watch until the world's moves are over. Any voter with the fix would have done |
| 1 | 32406209 | The world serves only 9.7 s after the storm, and in this tuning a copy waits 4.6 s before it invites. Two peers then have three players each. The empty voter asks only the higher-numbered, whose players have all just come and may not move for another 4.6 s. The first moves 0.3 s before the bound | **Mostly the check:** the players were still spreading. Its 20 s do not allow for waits that grow with the tuning, and which are a second each in the one that ships. A copy whose invitation moved no one could also ask another peer. That it asked only the one is read from the code |

The other four:

| How many | Seeds | What happens | Now |
|---|---|---|---|
| 1 | 31905236 | One node's directory ran a call wrongly, and gave world 1 the name of world 2. A hash caught that within 60 ms, but the copy had already chosen its archive, and later **wrote its snapshot into the other world's** | Fixed: an archive is named only by a listing that a majority has borne out, as a copy is made and a node retired. The seed guards it, and no directed scenario does yet |
| 3 | 31006776, 31509171, 31903853 | A random view is refused for having over 32 comparisons that no index serves | Not mended. That is a [documented limit](../../docs/reference/limits.md), and we guess that the workload can now draw a view beyond it, since a `LIKE` counts as 16 |

In this sweep 65 seeds in 1,000 needed an operator.

## 197,500 seeds at `e5aef98`

This has the archive's fix, and not the fence's. Twenty failed, and none lost an acknowledged write.

| How many | Seeds | What happens |
|---|---|---|
| 3 | 41402740, 42703824, 42800541 | **The archive's fix caused this.** After a power cut the directory stays down, and a world that serves is not archived. A listing counts as confirmed only once a round of hashes has been replayed, and there is none after the directory's newest snapshot. The rule that is missing, by our reading: a proven snapshot's listing is confirmed. Not mended, and [documented](../../docs/operate/backups.md#when-the-archive-fails) |
| 1 | 41506438 | A forced election gives a seat in the directory to a node that had been retired two seconds before, and that node then exits. We guess that the winner chose the seats by an old listing. Not mended |
| 5 | 41406198, 41600488, 41909382, 42007390, 42500874 | A random view has too many comparisons, as above |
| 11 | 41100894, 41102156, 41503641, 41809699, 41900033, 41904439, 42008299, 42500145, 42609890, 42701005, 42808379 | Someone is left waiting. Not diagnosed |

## 11,000 seeds at revision 6

All 101 planted bugs were caught, both before and after the node was put in layers. At `7f3c79bb` 4 of 6,000 fresh seeds failed, and at `2b50d855` none of 5,000.
New modules had reshuffled the seeds in between, so the causes were only hidden. Each was the simulator's, and none lost a write.

| Seed at `7f3c79bb` | What happens |
|---|---|
| 1799420214875 | A voter is cut off for good while a joint change still needs it, which is beyond the model. Mended: such a fault no longer strikes where it is what leaves a world short |
| 1799420216358 | After an accepted loss a destroying publish needs its nonce, and the simulated publisher sent none. Mended: it does so when the refusal was due |
| 1799420216130 | Damage puts a founder back in its time alone. It sets its copy aside, as designed, but `may_drop` and `count_vote` know nothing of that. Not mended. The node's message wrongly said that a loss had been accepted |
| 1799420217433 | A voter that has just become the only one proves a right snapshot from within the joint change. `may_be_proven` asks whether it was alone at that entry. Not mended |

The last two seeds keep every other promise when those checks are excused.

## Two checks of liveness at f96d80d3

- **Seed 774124.** A world was far over its quota, so a player's `connect` failed for good. That had been `forbidden`, which ended the client and was excused. Since N107's fix the client goes on trying, and was owed a view.
  The simulated player now gives up in the calm, but only if the model agrees that its `connect` lacked room.
- **Seed 773110.** A dead node with a read copy kept a world at revision 1, as the manual says it does until an operator declares it lost. The simulated operator did that only when the directory was behind.
  Seed 13 at eb7ad6d2 did the same with a dead voter, which could not be replaced because two other nodes were draining. The operator still waits for every repair that is possible.

## Scenarios that assumed three seats

Giving up an absent voter's seat broke six directed scenarios and eight tests of the archive's loans. Three scenarios asked for three voters only to find the primary. One took the giving up for the repair, and now waits for three voters.
The other two, and the eight tests, have a voter that has been away for seconds stand in for one that dies. By default it no longer can, which is the design's stated price. They now run with the seat kept, by `--drop-absent-after-ms`, and assert what they did.
In seed 3 of `only_the_primary_can_lend`, the simulator also corrupted one of the two connected copies before the other died for good. That is two harmed copies, and the world rightly stopped, so those scenarios now deal no such fault.

## A second reading of six changed checks

| Change | Verdict |
|---|---|
| A peer's restart counts as a broken link | Too loose: a twin's start broke links that never saw it. Nodes now report every end of a link, and the check goes only by that. One that was not needed had gone unreported too (seed 91049) |
| The poison operator waits at two seats | Stricter than before, when it gave up |
| `is_enough_given` counts a leaver | Sound. It makes more progress owed, and accepts fewer losses |
| `may_force` allows two seats | Too loose: any two would do. They must now be the same two nodes |
| Only a quota excuses a player who cannot enter | Stricter than before |
| A dead voter that holds a revision back is declared lost | Sound, since that waits until nothing else is owed in seats |

The last mends of the world's clock were sound, and left two holes. The time-out for one slow calendar stepped to calendars that had never settled.
And a calendar that was left alone, because its peers' were new and days ahead, could still step the world by up to a minute. Seed 911041 then did so, by 43 s. Both have unit tests.

Two more failures were the simulator's.

- **A world with two seats lost one for good** (seed 947095, and 129 of the club). The traces show the seats going from three to two, and one of the two then dying. The nodes rightly asked for `node lost`.
  The simulated operator gave it only if two named voters were left, though any learner can be the second disk. It now gives it, and seed 947095 ends with every debt paid. The storm and the deadline are unchanged.
  `one_of_two_voters_dies` plays the story of seed 129.
- **A guest was never let into a world at its quota** (3 of 1,000 seeds of one scenario). The model agreed with each refusal, but the excuse waited for a disconnection, which a client reports only after a welcome. It now goes by the refusal too.

## 1,500 seeds at 5f65bb53, and three from other branches

| Seed | What it said | What the trace showed |
|---|---|---|
| 3320821 | A wiped node answered from before what it once held | It had caught up, and gave the receipt of an SQL write that had run earlier. The check took that for a read. It now judges a write's receipt as it does a call's, by where the copy stands |
| 734158 | Two quarantined copies never caught up | They were loading the third's snapshot as the 20 s ran out. That seed's tiny pieces and slow jobs made 969 jobs of writing and checking it, which took 16 s. Nothing was changed |
| 884126 | An accepted loss forced two seats | The world had only those two, and the candidate was a learner about to be seated. The check probably counted that uncommitted change. Nothing was changed |

## Four seeds that were left open

| Seed | What it said | Cause | Scenario |
|---|---|---|---|
| 6100042 | A world stayed down | The product's. One voter was left, and the only other node was drained. From revision 6 such a node is seated, and is emptied again when another can take over | `two_voters_lost_beside_a_drained_node` |
| 884126 | An accepted loss forced two seats | The check's. The winner's log ended in a joint change to three seats, which it had not applied. The check now compares with the seats that were in force, and still wants the same two nodes | `both_voters_wiped_as_a_third_is_seated` |
| 5210535 | A world did not revive after an accepted loss | Probably the check's, which took a sleeping copy for a missing one. The seed's binary is gone, but its world had two primaries in the new era, and the scenario and seed 40008039 give the same message. Copies that sleep are now compared by the position and hashes with which they fell asleep | `world_sleeps_after_its_loss_is_accepted` |
| 398 | A world gave up a seat too soon | The check's, and already mended by 9b4cdf7b, which that branch lacked. The node had been dead for 2.2 s, but its link was not needed when it ended, so the end went unreported | |

A second reading found that the plan preferred a drained node in another zone to a sound one beside the survivor. Below revision 6 the directory passes over that order, so the world stayed down. A drained node now comes last.

## Replication's seeds in the release's sweep

None lost a write or gave a wrong answer.

| Seeds | What they said | Cause | Now |
|---|---|---|---|
| 7720169 | A world stopped, and advised accepting a loss | Two copies were harmed, so it was right to stop. A sector went bad on node 1 at 16.52 s. A scrub reads only frames and found nothing, so the simulator took the node for mended at 16.67 s, and wiped node 5 at 17.07 s. At 17.45 s node 1's log grew into that sector, and the node restarted with a damaged log. That the cluster had grown from one founder was a wrong guess | Still fails. A known issue |
| 40015115, 40036469, 40040685, 7360052 | A player was owed an answer after a poison input | The simulated operator's. Two voters had stopped, and the third node had a fixed binary but no seat. It does not volunteer while it is fenced or no voter bears it out, and the operator waited for it for ever. It now goes on to the remedy. A first mend gave up every such wait after 4 s, which would have hidden a stopped copy that never gets its seat back | Pass |
| 40031107 | An order failed | The check's. A repeated request to join had the address from which its node had moved, and was rightly refused. That refusal alone is now excused | Passes |
| 40016547, 40029689, 40044773 | A world needed a second voter | Probably the drained node above. The message is the same, and the first two ordered drains. The mend may also have reshuffled them | Pass |
| 40008039, 40017048 | A world did not revive, with no copy awake | The check's, as above | Pass |
| 40008610 | A world did not revive, though all three copies advanced | The check's. It wants them at one position at one instant, and a standby runs in batches. Comparing them at an earlier position would let a stuck copy pass, so nothing was changed | Still fails |
| 40015126, 40044919 | A player was owed an answer or a view | The storm left one machine. Two were lost in turn, and the others had been retired or had never started. No world can then commit, but the check still wants progress | Still fail |
| 40030031 | The cluster never began | The first founder's disk was put back to an image with another founding's id, probably of a `cluster init` that crashed before its flush. The others rightly refuse it, and say to move the folder aside. The simulated operator never does. Nothing had been committed | Still fails |
| 40006355 | A world stayed at revision 1 | The product's. It fell asleep while a holder could not pledge, and nothing woke it afterwards. The long sweep found that cause, and 40020790, 40021185 and 40027252 give the same message | Mended with that sweep's other findings |
