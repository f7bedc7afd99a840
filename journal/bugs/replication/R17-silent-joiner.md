# R17. All three voters wait for a joiner that falls silent once the change is joint

**Open.** No fix exists.

**How it showed.** `d` is taking the place of `c`. It dies when the change is joint, and `b` reboots. All of `a`, `b` and `c` can talk, and wait for `d`.

**Why they must.** Take two runs. In one, `d` dies and nothing more happens. In the other the change ends, unknown to the disks of `a` and `c`. Then `b` and `d` commit a write, `d` dies,
and `b` comes back from an old image, which is the one harm that is allowed. The three disks are the same in both runs, and in the second an acknowledged write is on `d` alone.
So whatever lets them go on in the first run loses that write in the second.

A primary that stays up knows a little more, and another protocol might let it call the change off. That would only move the moment. In any protocol some message first lets
the joiner count, and its sender cannot know whether it arrived. From then on this is [the known limit](WEAK-12-power-cut-beside-a-seated-absentee.md) of one voter gone and another rebooted.

Giving up absent seats does not change that. If `a` and `b` both keep their lives, they end the change and give up `d`'s seat, and either may then reboot. So the wait needs `b` to go before that.
A world of two seats that takes on a third has the same two runs, without `c`.

**What an operator sees.** The status names the joiner, and `reprise node lost` with that name lets the world go on. If the other voter was wiped and not just rebooted, two of the new
voters are harmed, and it takes `reprise recover --accept-loss` as well.

**The simulator** dealt just that in seed 88207248: it wiped a voter and stalled a joiner for good, some milliseconds before the primary seated the joiner. It now counts a joiner as a voter
when it asks whether a world can bear a lasting fault beside a harmed copy.

**Test.** `membership::a_joiner_that_falls_silent_once_the_change_is_joint_may_alone_have_a_write` plays both runs, compares the disks, and gives the command.
The expected failure is in `known_bugs.rs`, beside it.

A second reader, who judged from this page alone, could not refute its argument.
