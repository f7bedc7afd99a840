# Towards two hundred thousand seeds

*This describes [work that was never released](../decisions/unlanded-work.md), which called itself 0.2.0. Only its fixes are in the product.*

The goal was 200,000 fresh seeds, with each failure diagnosed. **Only 93,200 were run, none of them on the last commit, and 54 failed: one in 1,700.** None showed a lost or doubled write.
The sections below are in the order of the work, so later ones diagnose some seeds that earlier ones leave open.
The simulator was optimised, with debug assertions and no planted bug.

| Commit | Seeds | Failed |
|---|---|---|
| 426de64a, with a new version number | 40,000,000..40,003,800 | 3 |
| edd49b40 | 63,100, below 40,066,900 | 42 |
| 7f4647e1, 8d8e42c9 and 72e56fe5, which have the mends below | 26,300, below 40,093,300 | 9 |

## Mended

Each seed was run again with only the simulator's changes, and then with the product's too.

| Seeds | Cause | Mend | Evidence |
|---|---|---|---|
| 2: 40011523, 40040553 | **A wrong answer.** A player resumes through a gateway that sends no account. The attach erased the session's, so a call that reads it failed | The session keeps its account | Both fail before the mend and pass after. A unit test does too |
| 4: 40006355, 40020790, 40021185, 40027252 | A world that fell asleep while a holder could not pledge kept its old revision until it was used, or for a day | A sleeping primary wakes once all can pledge | `revision_rises_after_a_world_sleeps_again`. The mend can reshuffle a seed, so the last three are only matched by message |
| 1: 40003369 | A sleeping world kept its cap after room came back | A sleeping primary wakes once there is room | By reading. The seed passes, but may be reshuffled, and there is no scenario yet |
| 6: 40008568, 40010693, 40022443, 40027386, 40030697, 40042703 | The model ran a write by SQL whose table an upgrade had changed since it was planned. The product rightly refuses it | The model requires the refusal, with no receipt | All pass with only the simulator changed |
| 1: 40001654 | The check of gathering read a state of the directory that the primary could never learn, since the directory was down for good | It then reads the primary's copy | It passes with only the simulator changed |
| 2: 40009914, 40013740 | Tiny pieces with slow jobs. In the first, a snapshot of 2 MB took 1,100 jobs and 23 s to write and check | **None.** Both passed with faster jobs after the storm, but that eases the test, so it was withdrawn | The second, of poison, has the message of the older seed 734158 |

## Open

These are grouped by message alone, unless a cause is given.

| Seeds | What is known |
|---|---|
| 2: 40003272, 40017471 | A world's time is 2.6 s, or 23 hours, beyond what two calendars have shown. In each, that fits node 2's wrong calendar |
| 4: 40012507, 40013773, 40025601, 40032967 | A primary does not gather all of a small world's players |
| 2: 40008039, 40017048 | "Has not revived", with no copy awake. In the first, all three serve, and the check does not allow for sleep |
| 1: 40008610 | The same check wants three copies of a busy world at one position at one instant |
| 2: 40015126, 40016547 | A node is gone for good, and the world waits for `node lost` or for a second voter |
| 4: 40015115, 40030031, 40036469, 40040685 | A player is owed an answer or a welcome |
| 1: 40029689 | A copy of a quiet world has not caught up |
| 1: 40031107 | The simulated operator's order fails: "the node at sim://4 is named `4`" |

**A wrong guess.** A primary that is cut off may step by up to a minute on its own calendar, which looked like the cause of 40003272.
[Forbidding that](two-hundred-thousand-seeds-clock.patch) left the failure the same to the microsecond, so it was not kept.
In that seed node 2 boots with its wrong calendar and leads 36 ms later. The next guess is that `is_majority` counts peers that are up, whose calendars have not yet been read.

## Later seeds

Another 22,400 on edd49b40, below 40,066,100, had 12 failures.

| Seeds | Message |
|---|---|
| 40056769, 40057215 | A node still has a wrong copy of the directory 20 s after the storm |
| 40055013, 40055724 | A world's time is 19 s, or the directory's five days, beyond two calendars |
| 40059178 | A snapshot fails because the archive timed out |
| 40044919, 40057866, 40060052, 40062871 | A player is owed a view, an answer or a welcome |
| 40044369, 40044773, 40054617 | An old revision; a copy that has not caught up; "has not revived" |

## Time thrown ahead

**The second guess was wrong too.** Each step of a world's clock of over a second was printed with the calendars behind it. At the four bad steps, every peer that was up had been read.
Three come from `start_clock`, which raises a world at position 0 to the median calendar with none of the guards of `WorldClock::read`: it asks for neither a majority nor a settled calendar.

| Seed | Cause |
|---|---|
| 40017471 | **One wrong calendar is enough.** Node 2 booted 23 hours ahead, and had settled. After `node lost`, it took over a world that was still at position 0. The only other voter that it knew was down, so `start_clock` took node 2's calendar alone, although `is_majority` was false |
| 40055013 | A world began while its three calendars, none settled, were right, 24 s ahead and five days ahead. It began at their median |
| 40055724 | The directory's only voter restarted during the two seconds in which every calendar was five days ahead. The directory was still at position 0, so `start_clock` ran again, on a calendar half a second old. Its earlier entries already had the right time |
| 40003272 | Node 2 was 3.8 s ahead, node 1 five days ahead and unsettled, and node 3 down. `read` stepped to the earlier of the two, as it may by up to a minute. Two calendars had shown that time, but the check leaves the five days out of its bound. So the check is stricter than the design |

The likely mend, which has not been built, is that a new world waits for a majority's calendars, and that one whose entries already have a time does not start its clock again.
That would leave 40055013 and 40003272, in which two calendars were wrong at once.

## Diagnosed from their traces, and not mended

**40083547 (72e56fe5): two primaries of the directory in epoch 1. The product's bug, beyond the fault model.** A cluster grew from two founders to three voters, and the simulator then emptied both founders at once.
Each began an empty directory with the founding's seats, which name no disk, so any life continues them and neither counted as harmed (`VoterId::continues`). Empty founders wait for `cluster init` only while they have no founding id,
and these took it from the surviving voter. What stops them after that is the survivor's hello, which names a commit that they lack, but nothing makes them wait for it. They elected one of themselves 32 ms later.
The trace does not show hellos, so it is an inference that this one was late. The run ends at the election, so what they would have served or deleted is not known.
With one harmed copy a founder still has its log, and refuses its vote. But the guarantees say that beyond their faults a world never serves a state that it has reason to doubt, and no listed limit covers this.
A sound mend lets a founder stand in for a first seat only if it took part in the founding, which must be stored. Waiting for hellos would only narrow the race.

**40057215 (edd49b40): a wrong copy of the directory is not healed. The check's error.** Node 1 had been retired and node 2 was gone for good, which left two copies. One was made to run a call differently.
Both stopped, with "no two agree", as docs/operate/recovery.md says under "No majority". `unhealed` demands a cure even when no third copy exists.

**40056769 (edd49b40): the same message. The product's bug, of availability, inside the fault model.** A change that gave up node 3's seat was logged before two power cuts, and took effect after them, with node 3 running.
Node 2's copy then differed from node 1's, and all three stopped rather than answer. Node 3 should have got its seat back and settled the dispute (`offer_services`), but had not after 17 s. Why not is unproven.

**40089957 (72e56fe5): a call at 130 is answered with the view at 120. A slip in the client, with no wrong row.** The client held replies while its view was throttled, its session expired, and the module then refused it for good.
It emptied the view, reported it lost, and gave out the held verdicts. An expired session's positions are not applied to the view, so the empty view stayed at 120.

**40059178 (edd49b40): "the archive cannot lend one: timed out". The check's error.** The simulated archive timed out and the node reported it. The check of `SnapshotFailed` excuses faults of disks, and none of the archive.

**40084150 (72e56fe5), and probably 40031107: a join is refused because the name is taken. Probably the check's error.** The operator sent the same join many times with the address from which the node had moved, and one was refused just after the node started.
The check excuses that only once its own copy of the directory shows the new address.

**40074377 (7f4647e1): a new node never catches up with the directory. The product's bug, of availability.** Node 8 linked to voters 1, 4 and 5, and 18 ms later node 6, which had just been seated, became the primary.
Node 8 had no entry yet and never linked to node 6, so it knew of no primary to the end. Why neither dialled the other is not known.

**40067816 (7f4647e1): a world "has not revived". Probably the check's error.** After the loss was accepted, all three copies took a snapshot at one position, slept, and elected another primary. The check finds no state for any of the sleeping copies.

## Not diagnosed

Seven seeds in which a primary does not gather all its players, some of "still owed" and "have not caught up", and 40091515, whose time is 4 s ahead.

## Speed

A seed takes about a second of processor time on a loaded machine. The profile is flat: the allocator has 12%, the kernel 6%, `memmove` 6%, the simulator's own functions 4%,
compiling modules 3% and zstd 3%. No cheap gain was found.
