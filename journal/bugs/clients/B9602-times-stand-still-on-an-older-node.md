# B9602. After a move to a node of the last release, every update has the time of the last one before the move

**Open.** Found by the recorded check of clients at 2f4e801e.

**How it showed.** In a rolling upgrade, a client with `timestamps` plays on the upgraded node, which stops. Five seconds later it makes a call on a node of f116f0ee.
The update that brings the call's effects is dated 5 s before the call was made, and the error grows for as long as the client stays there. All four clients did so in every run. With every node upgraded, the time is right.

**The promise.** TIME-17: "An update has the time of its last change". An older node sends no times, which `Interpolator.push` expects to be told by a missing time: "Without a time, as from an older node". The game is given a wrong one instead.

**Cause.** Read. `updated_at` is cleared when a session begins, and not when a link does (`link_began` in `sdk/client/src/clock.rs`, `sdk/typescript/src/clock.ts` and `sdk/csharp/src/WorldClock.cs`).

**A fix to try.** Clear it at a welcome from a node that has not sent `Speaks`. The C++ client takes its time from each update, and needs nothing more.

**Script.** `tests/known-bugs/record-6/times_stand_still_on_an_older_node.py`, which needs `$REPRISE_OLD`.
