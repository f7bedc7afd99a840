# A world's time, and the age of a receipt

## The problem

An entry's time was the median of the voters' calendars, and a world's time was the latest so far. Receipts expired by it. An
outside review showed what follows on real processes:

- Two calendars were a day ahead for two seconds. The world's time then stood still for a day, and no timer fired, even after restarts.
- With one node down the median was the earlier of two, so one slow calendar did the same.
- A keyed call ran twice, after an outage of eleven minutes, or within four seconds when two calendars jumped.

The simulator had missed all three. Its check on timers measured lateness by the slowest calendar, by which a world that is a day
ahead is never late. And it *used* a leap of every calendar to make receipts expire, so the bug was part of its rules.

One number was doing two jobs. Timers want a time that follows the calendar and takes in an outage: a crop should have grown
after a night's downtime. A receipt wants to know for how long a retry could have been answered.

## The time

These were weighed on paper, and only the last was built.

1. **The steady clock alone, with a slew.** It is the simplest. But the steady clock does not span a restart, so every outage would leave the
   world behind the calendar: at 5%, for twenty times as long as the outage. `--at` would search the wrong hour.
2. **Step to the median when a primary takes over, and only slew otherwise.** Two wrong calendars and an election would still throw the time a day
   ahead. Being ahead can never be undone, and being behind can, so a step should need more evidence than a slew.
3. **Slew towards the median, and step to the earliest calendar within reach.** A step then needs every voter that can be heard. One slow
   calendar could hold it back for good, so the median also wins once it has been ahead for a minute, as in NTP's own step-out.

A replica sets its clock by each entry that it executes, so a new primary carries on from the old one. The slew of one reading is capped at a
second: otherwise a world that had been idle for a day could be moved by more than an hour by one bad moment. A new world has no time to
protect, and begins at the median.

What remains: if every calendar within reach is ahead, or two are for a minute, the world does step, and fires its timers early. It cannot tell
that from an outage. It then runs on at 95%.

## The receipts

1. **Count at most some seconds of each gap between entries as age.** It needs no trust in the primary. But it changes what old logs replay to, so it
   needs a revision, and a world that is still at the old one keeps the bug. An idle world would have to log a tick every few seconds.
2. **Log the time served, and keep a second clock in the state.** That changes the snapshot's header and the hash, and needs a switch for old logs.
3. **Leave the state alone, and have the tick say what to drop.** Expiries stay in the world's time, which now only orders them. Each copy notes
   the world's time every five seconds while the world serves, and the note from 120 samples ago is the cutoff. The old `Tick` keeps its
   meaning, so old archives replay as they did.

We built the third. It counts samples and not seconds, so that a frozen machine, whose steady clock runs on, adds one sample however long it was
frozen. A sample needs a quorum and a log that is moving, since a world whose disks have all stalled still has a primary.

Its price is that samples are lost at a restart. If every primary of a world is younger than ten minutes, always, no receipt expires until the
2 GiB limit refuses new keys. [Marks in the log](../bugs/replication/K34-young-primaries.md) have since mended that. An expiry is rounded up to the second and the cutoff must not be, so the
last receipts of an idle world need one more tick, and last twenty minutes.

## Delays that passed for slow clocks

One overloaded run of [`launch-night`](launch-night.md#what-is-left), with a hundred elections a second, had views that lacked an offer whose ten seconds had not passed. Reading found two ways for a timer to fire that early,
on machines whose calendars are all right. In both, a world's time falls behind, a timer is set, and the time then steps forward.

- A peer's calendar was taken to read what its last ping said, however long that had waited in a queue. A reading is now believed to have gone back only if the link's round trip cannot explain that.
- A replica's clock was set to each entry's time as it ran it, so it took the lead as far behind as its executor was. It now goes back no faster than a primary's can.

A second reading found that the first mend forgot the round trip as soon as the link went down, which is just what a very late ping causes. It is now kept for ten seconds.

Each has a unit test. That these caused those views is inferred: the same views had the right avatars, which last longer than offers, and the run was not repeated.
The promise check then reproduced the early timers, by delaying peers' links by up to 0.5 s while leads changed hands. Timers of 10 s fired after 9.81 s before these mends, and never before 10.005 s after them. No view lost a row in its 13,000 elections.

## What checks it

The simulator has two new faults: two calendars that are wrong together, and every machine off or frozen while up to half an hour goes by. A
quarter of its seeds shorten the receipts' lifetime to a few seconds, so that expiry is still reached. It checks the age of what each tick drops by its own
clock, and that a timer which is nearly due by the world's time does fire. `cli/tests/cluster/clocks.rs` does the review's experiments on real processes.

| The old behaviour, planted | Seeds to catch it | Caught by |
|---|---|---|
| `time-by-calendar` | 14 | Liveness |
| `expire-by-calendar` | 6 | Promise 8 |
