# A leap of the calendar is withheld

It builds on [a world's time](world-time.md), and removes what that entry left open.

## The problem

With every calendar a day ahead for two seconds, a timer for twelve hours fired, the world stayed a day ahead for good, and no line was logged.
The rule had been "step to the earliest calendar within reach", on the ground that such a leap cannot be told from an outage. It can: during an outage
no process runs, and here three steady clocks had run throughout and had counted two seconds. The missing rule is that **a world's time steps only over
time that no running process can deny.**

## The options

These were weighed on paper, and the last was built.

1. **Each world's clock refuses a step of over a minute while it has been running.** It looks like three lines. But a replica sets its clock from the
   last entry that it replays, so after a rolling restart an idle world's clock is a week old, and needs just such a step. Telling the two apart takes state
   for each world, handed on at each election. It would also ring 20,000 alarms, and need an operator's word in 20,000 logs.
2. **Follow a leap once it has lasted some minutes.** It needs no command. But a bad time server is usually wrong until someone notices, which takes longer,
   and the step cannot be undone. Being behind can.
3. **Each node vets its own calendar against its own steady clock,** and worlds see only vetted readings. The world's clock is unchanged, there is one alarm
   for each node, and idle worlds, elections and new worlds need nothing of their own. Nothing is logged, so it needs no revision.

## The details, and the wrong guesses

- **A step back must not lower the bar at once.** The first sketch kept only the last lead. A calendar that was a day *behind* for two seconds would then have
  had its return withheld. The baseline is now the greatest lead of the hour before. That also stops a staircase of 59-second steps.
- **One node that is put right needs no operator.** If most of the nodes that it links to already read the new time, it accepts the leap.
- **A process that has just started has no evidence,** and a machine's clock is most often wrong just then. So a calendar steps a world by over a minute only
  once its process is four seconds old. One voter of that age within reach is enough, so a rolling restart never waits. It was five at first, which is just
  how long an HTTP request waits, so the first write after an outage might have timed out.
- **What to do in those four seconds.** Running on at the old time costs no delay, but a timer set for ten minutes would fire four seconds later, as the
  outage is taken in. That is a wrong result after every real outage, to guard against a rare one. So the primary logs nothing until then. The price is that after
  a restart of *all* its voters, a world whose last entry is over a minute old takes its first write up to four seconds after they start. The directory does not wait, since
  its rules read no time and everything waits for it.
- **A sleeping machine is a real outage.** `Instant` does not count a suspension on Linux, so a laptop would have woken to an alarm. The steady clock is now
  `CLOCK_BOOTTIME`, which is also what the simulator's frozen machines have always had.
- **The operator's word names a time.** `reprise node accept-clocks` sends its own machine's, and a node accepts only if its calendar is within a minute of
  that. So the command cannot bless a wrong clock by mistake, and a late request cannot bless a later leap.
- Passes are still judged by the raw calendars. After a real correction, an expired token should be refused at once.

## One wrong clock and a cut

A second reading found one more way to step. A node that starts with a wrong clock has no leap to withhold. While its peers are within reach, theirs hold the
world back. But as a primary that is cut off it read only its own, which was then "every calendar within reach", and it kept that reading if it still led when the
link came back. So a step of over a minute now also needs the calendars of a majority. A primary without one commits nothing, so it loses nothing by waiting.

## What remains

Calendars that are wrong for more than four seconds as a world's voters start cannot be told from an outage, and nor can those under which a cluster is
founded. That needs all the voters within reach, or two of them for a minute. A reboot therefore also accepts a leap, as [a mere restart did at first](../bugs/replication/KN-6-clocks-ahead-at-the-start.md). An error of under a minute is followed, and
the world loses it again at 5%.

## A wrong start that was put right

The promise check restarted two nodes in turn with their clocks a day ahead for six seconds, which did no harm. Then it put all three a day ahead for two seconds, and the world followed with no alarm.
Each of the two had settled on the wrong lead, and kept it as a place to which it might return. Together they confirmed the third.

The first mend lowered the bar whenever a calendar fell to where most peers were. That would have sent an operator to a cluster whose clocks had all been behind for a moment.
So the bar is lowered only by a calendar that was outvoted just before it fell. If all fall together, only the last few see that, and the others confirm their return.
A second reader broke that by taking the third node down meanwhile, which left no majority to outvote anyone. So a tie now outvotes too, and the verdict stands while no peer is in reach.
The next check restarted the third node instead. Its unsettled calendar counted as a node but not as a vote, which undid the tie. So only settled calendars are counted.
At worst that withholds an honest return until the peers confirm it, which can be undone.

A fourth reader broke the vote three ways. Two nodes that booted wrong *together* were never outvoted. A clock that was put right in two stages kept the bar of the first.
And with an even number of nodes, clocks that fell behind one by one left half of them unable to return, since the other half is no majority.

The vote was the wrong mechanism: it asked when to forget a lead, and each answer missed a case. The rule now says when a lead may be *remembered*. **A calendar may return only to a lead that
every calendar in reach had come to.** That is what a world needs in order to step, so a return gives it nothing new. It is one number, with no threshold and no count.
At first only settled calendars counted. A fifth reader saw that an unsettled one holds a world back too, so two wrong nodes kept their lead if the right one had started a little after them.
The price is that a node which has only ever seen a slow peer has no place to return to, so its own return from a fall waits for its peers or an operator.
A node that has never heard a settled peer still keeps its old bar for up to two hours.

## A new calendar is no witness

A seed stepped the directory by 25 minutes. One settled calendar was that far ahead, on an operator's word. The other two nodes had just started during a glitch, and their last pings read five days ahead.
So the earliest calendar in reach was the wrong one, and two calendars that were about to be put right had borne it out.

Asking for two settled calendars would close that, but would make an idle world wait four seconds whenever one voter is down and another restarts. Instead, an unsettled calendar that is over a minute beyond every settled one
is left out. If that leaves a single calendar, the world waits for the others to settle. Calendars that agree are treated as before.

## What checks it

The simulator's storms put every calendar five days ahead for up to two seconds, beside their other faults, and leave that out of the bound on a world's time.
In the calm an operator answers each alarm. 600 seeds passed. Five scenarios play the glitch during a failover and during a boot, a real correction, calendars that fall behind, and a day's outage.
`cli/tests/cluster/clocks.rs` has the twelve-hour timer, the metric and the command on real processes.

| The old behaviour, planted | Caught in |
|---|---|
| `follow-every-leap` | `calendars_wrong_for_a_moment` |
| `trust-a-new-calendar` | `calendars_wrong_at_boot` |
| `time-by-calendar` | `calendars_fall_behind` |

Each is caught by the first seed. The last is older, and storms used to catch it within a few seeds, by a leap that is now withheld. It then survived 300, and so was given a scenario.
