# B9602. After a move to a node of the last release, every update has the time of the last one before the move

**Found by** the recorded check of clients at 2f4e801e.

**How it showed.** In a rolling upgrade, a client with `timestamps` plays on the upgraded node, which stops. Five seconds later it makes a call on a node of f116f0ee.
The update that brings the call's effects is dated 5 s before the call was made, and the error grows for as long as the client stays there. All four clients did so in every run. With every node upgraded, the time is right.

**The promise.** TIME-17: "An update has the time of its last change". An older node sends no times, which `Interpolator.push` expects to be told by a missing time: "Without a time, as from an older node". The game is given a wrong one instead.

**Cause.** Read. `updated_at` is cleared when a session begins, and not when a link does (`link_began` in `sdk/client/src/clock.rs`, `sdk/typescript/src/clock.ts` and `sdk/csharp/src/WorldClock.cs`).

**Fix.** Each client clears it at a welcome from a node that has not sent `Speaks`.

**Test.** `updates_from_an_older_node_have_no_time`, which was seen to fail. The replays do not compare clocks, so only the script tried the other clients.

**Cost.** None.
