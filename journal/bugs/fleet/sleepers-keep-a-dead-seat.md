# Sleeping worlds can keep a dead machine's seat for over 20 s

**Open.** **Found by** seed 37 of `machine_dies_beside_many_sleepers`, one of 40.

**How it showed.** A machine died beside 100 sleeping worlds, on nodes whose turns are slow. 63 gave up its seat within six seconds. None did for the next eleven, and the last were doing so after 22. Play went on. Until then a second voter's reboot would have stopped those worlds.

**Cause, by reading.** Three seconds in, one survivor took over worlds from the other, as it does from a node that is outpaced. A seat is given up only while both survivors are willing to lead (`is_gone`), which an outpaced node is not. A world that is refused looks again after half of the time that it has waited, which adds about five seconds.

**Why it is left.** The fix would be to ask only that they are able to lead. That changes when a world goes down to two seats, and was not tried this late.
