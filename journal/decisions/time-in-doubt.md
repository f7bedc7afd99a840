# A world logs nothing while its time is in doubt

It builds on [withholding leaps](vetting-the-calendar.md).

## The problem

A step of a world's time fires every timer that it passes. So an input that is logged just before a step sets timers that fire early, and a step that is wrong cannot be undone. Scripts on real nodes showed both.

- [B3903](../bugs/replication/B3903-slow-clock-hurries-a-timer.md): one slow clock held back a restarted world's step for a minute, and the world ran on meanwhile. A timer for 90 s fired after 60.
- [KN-6](../bugs/replication/KN-6-clocks-ahead-at-the-start.md): machines rebooted two days ahead, and a timer for a day fired.

## A slow calendar

| Option | Why not |
|---|---|
| Every world that is behind the median waits, for a minute that the node counts once | A running world would stop because two clocks jumped by five seconds. A power cut after which one clock is 1.5 s slow would cost a minute |
| Step to the median at once | Two clocks that boot wrong would take the world ahead for good, where today they have a minute to be put right |
| Ask the peers for their copies' clocks | It needs a message, and is no help after a power cut |

The first was built, but only for a clock that is *stale*: one that started from the last entry and has not yet come level with the calendars. And a stale clock steps at once unless the slow calendar could be the right one.
That calendar cannot be if it reads less than the world's last entry, which covers a dead battery. It does not matter if it is within a minute, since any calendar may step so far on its own word.
The minute is the node's. It runs while any two calendars are over a minute apart, runs back while none are, and is kept with the leads. So a rolling restart beside a clock that has long been slow never waits.

**A wrong guess.** A rolling restart has moments with only two calendars in reach, whose median is the slow one. A clock that was level with that would have passed for caught up. So a tie is broken by the last settled reading of the voter that has just gone, and with none the world waits.
The first version waited on every tie, and 8 of 300 seeds then missed their 20 s of liveness, most with a world of two voters or a voter that was lost. A world that hears all its voters now has no third to wait for.
Some waits remain by design, such as for two clocks that boot 23 hours ahead. The node says so in its log, and the simulator allowed a run that minute from the moment at which it did. 900 fresh seeds then passed. [A second reader](../runs/second-reading-of-gaps-and-clocks.md) narrowed that to the wait itself.

**Another.** A slow calendar that settled first hid the others, and so hid the step. A stale clock now waits while one calendar is left alone, within the same minute ([B3903](../bugs/replication/B3903-slow-clock-hurries-a-timer.md)).

## A long outage

The design was that a *step* of over a day waits for an operator. But a world that has been idle for a week takes such a step after a power cut of a minute, and that must need no one. So it is the node's *outage* that counts.
Each node writes the time to `last-time` once a minute. After a reboot, a calendar that reads over a day later does not settle. That needed no new state in worlds, and no message: a world already logs nothing until a voter's calendar has settled, and `accept-clocks` already settles one.

- Withholding the outage like a leap was the other way. Worlds would have run on at the old time, and the operator's word would then have fired their new timers early.
- One settled peer that agrees is enough, so a machine that returns after a week needs no command.
- Clients are refused, but for the fleet the copy still serves. Otherwise it would count as stalled, and be moved. An empty match does not expire meanwhile.
- At first the refusal only sent players elsewhere, and an HTTP call waited five seconds for `unknown`. The real-node test found that.
- `cluster up`, and so `reprise dev`, sets `REPRISE_MAX_OUTAGE_HOURS=0` for the nodes that it starts. A flag in `cluster.json` would have kept an earlier binary from running those commands.

## Cost

A synced write of 16 bytes a minute on each node. A real outage of over a day takes one command, and until then each awake primary polls every two seconds. Nothing is logged or sent differently, so there is no revision.
