# KN-6. A world's time steps ahead if most clocks are ahead as its voters start

**Open.** No fix exists after reboots, and none was built for restarts. [The design that withholds leaps](../../decisions/vetting-the-calendar.md) listed it.

Take two runs in which every voter stops, and starts again with its calendar two days later. In one the machines were off for two days. In the other they were off for a minute, and their clocks are wrong. No steady clock has run in between, and the disks and the messages are the same. So the nodes do the same in both. In the first, a timer that was due in a day is owed its firing, and so it fires in the second too. Time never goes back (TIME-1), so the step cannot be undone.

Waiting for an operator's word after every such start would tell the two apart. But a cluster is promised to come back from a power cut by itself.

The argument needs a reboot. If only the processes restart, the machine's time since boot could deny the leap, and nodes do not keep that. A restart is also the documented way to accept a leap.

A second reading [could not refute this](../../runs/outside-check-of-the-core-at-fa74359a.md). Such a step no longer [costs keys their day](../messages/KN-7-leap-ends-a-keys-day.md). The script `operator-2/clocks_ahead.py` shows it.
