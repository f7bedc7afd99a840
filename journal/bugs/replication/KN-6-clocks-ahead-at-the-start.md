# KN-6. A world's time steps ahead if most clocks are ahead as its voters start

**Open** for errors of under a day, where no fix exists after reboots. It is fixed for [larger ones](#an-outage-of-over-a-day), and for [a restart of the processes](#a-restart-of-the-processes), even [without their marks](#a-start-without-the-mark). [The design that withholds leaps](../../decisions/vetting-the-calendar.md) listed it.

Take two runs in which every voter stops, and starts again with its calendar two days later. In one the machines were off for two days. In the other they were off for a minute, and their clocks are wrong. No steady clock has run in between, and the disks and the messages are the same. So the nodes do the same in both. In the first, a timer that was due in a day is owed its firing, and so it fires in the second too. Time never goes back (TIME-1), so the step cannot be undone.

Waiting for an operator's word after every such start would tell the two apart. But a cluster is promised to come back from a power cut by itself.

A second reading [could not refute this](../../runs/outside-check-of-the-core-at-fa74359a.md). Such a step no longer [costs keys their day](../messages/KN-7-leap-ends-a-keys-day.md). The script `operator-1/clocks_ahead.py` shows it, with twenty hours.

## A restart of the processes

The argument needs a reboot, but the script only restarted the processes, and the timer fired.

**Cause.** The rule is that a world's time steps only over time that no steady clock can deny. The machine's had run throughout, but each process began with no old lead.

**Fix.** A calendar that has settled leaves its two leads in the shared memory beside the mark, counted from the machine's boot. The next process begins with them, so it withholds the leap and rings `ClockLeap`, as the last would have.
They are sealed by the boot id, the machine's generation and the offsets of the time namespace. So a reboot, a restored machine or a container with another time since boot voids them.

Both leads are kept. With only the one that was last accepted, a clock that had fallen behind for a moment could not have come back during a restart.

**Not chosen.** To call an inherited calendar settled at once would save the wait of four seconds, but that is speed, and changes who can vouch for a step.

**Tests.** `clocks::a_restart_of_every_process_accepts_no_leap`, two in `peers/calendar.rs`, and the scenario `calendars_leap_during_a_restart`, for the planted bug `restart-accepts-a-leap`.
Tests that used a restart to pass a skew off as an outage now take the leads away first, and the script takes the marks.

**Cost.** Three stores to memory in each turn of the replicator. An operator who stops the nodes to put slow clocks right must now run `reprise node accept-clocks`, as if they had kept running.
The first start after an upgrade has nothing to inherit. Nor has one on a machine where no process has yet run for four seconds, which the first form of the script could hit.

## A start without the mark

A second reader saw that the argument does not cover `--no-mark`, or a container that loses `/dev/shm`, since the machine's steady clock has run throughout. A file had been passed over because such starts count as reboots for every other purpose, and because the disk may be full. Neither is a reason to fire a timer early.

**Fix.** The leads are also kept in the file `leads` in the data folder, under the same seal, which no longer depends on the mark's file. It is read only if shared memory has none. A task writes it when they have changed by over 100 ms, within half a second, in place and with no sync.
Shared memory stays, since it is never behind and needs no room.

**Tests.** `clocks::nor_does_one_without_the_marks`, and one in `disk/leads.rs`. The script now empties that file too, to stand for a reboot.

**Cost,** by reasoning. A write of 24 bytes at each start, and as the calendar changes. Restarting a container no longer accepts a leap, as after its virtual machine has slept unawares: that takes `reprise node accept-clocks`.
A start with no mark and an empty folder still has nothing to inherit.

## An outage of over a day

The argument holds, but a power cut of over a day is rare enough to be worth one command. So the node [notes when it last ran](../../decisions/time-in-doubt.md), and after a reboot a calendar that reads over a day later does not settle.
Worlds then refuse with a message that names `reprise node accept-clocks`, until that is run, the clock is set, or a settled peer agrees.

**Tests.** The scenario `outage_of_two_days`, seen to fail with the planted bug `trust-any-outage`; `clocks::after_a_reboot_a_clock_that_is_days_ahead_…`, which never got its refusal with the same bug; `clocks::cluster_up_takes_an_outage_of_days_on_trust`; and two in `peers/calendar.rs`.
The scenario `outage_of_a_day` is now a minute short of one.

A folder with no note, as at its first start after an upgrade, goes by when its log's files were last written. `a_folder_with_no_note_goes_by_its_log` tests that. A cluster that was idle for a day, and is then upgraded and rebooted all at once, therefore needs the command too.

## An empty disk

A node on an empty disk took any outage on trust, and confirmed its peers. We had thought that its pings would have to say that it has no evidence. They need not: it simply does not settle.

**Fix.** It counts its outage from the last entry of its copy of the directory, which logs one every hour. Until it has one it settles only if a settled peer agrees, or on an operator's word. A new cluster has one as soon as it is founded.
Its folder gets a note that says *unknown*, or a restart would go by the log that it has just written under the doubtful clock.

**Tests.** The scenario `outage_of_two_days_with_an_empty_disk` failed in 4 seeds of 4 without it, which is the planted bug `empty-disk-trusts-any-outage`. One test in `peers/calendar.rs`, and one in `disk/last_time.rs`.

**Cost.** A new node whose clock is over a day ahead now rings `ClockLeap`, as a rebooted one does.

**What is left.** Errors of under a day, by the argument at the top. Every node that `cluster up` starts takes any outage on trust, on purpose.
