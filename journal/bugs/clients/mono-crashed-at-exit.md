# A C# program on Mono could crash or stall as it exited

**Found by** CI, which refused a batch over it. The test of the Unity package printed the right balance, and then Mono ended with status 1.

**How it showed.** That game closes its world and returns from `Main`. Of 1,500 runs on Mono 6.8, at a load of 130, 25 ended badly, in three ways:

| Runs | What happened | The thread that Mono was aborting |
|---|---|---|
| 6 | `Failed to compare two elements in the array` | Its scheduler of timers, in the middle of a sort (mono/mono#15418) |
| 6 | An assertion in `mono-threads.c`, and `SIGABRT` | The one that polls sockets |
| 13 | No exit within 40 s | A worker of the pool, which went to sleep after the abort |

A program that only called `Matches.Create` stalled in 5 of 500 runs. Another test had met the crash before, and had been made to ignore Mono's status.

**Cause.** Mono aborts its background threads at exit, and that is safe only if they are idle. `Dispose` set them all to work just then: it starts a timer, cancels another, sends the goodbye and closes the socket.
On any runtime, the goodbye and the last calls could go unsent for the same reason.

**Fix.** On `ProcessExit` the client waits until its closed sockets and its requests have ended, for 2 s at most. On Mono it then waits until the pool has been idle for 50 ms, for 500 ms at most.

| Option | Verdict |
|---|---|
| Use no timers | Our first guess, from CI's trace. It addresses only 6 of the 25 |
| Have `Dispose` wait | It would hold up a frame whenever a game leaves a world |
| Blocking sockets on threads of our own | A second transport, which we cannot try in Unity. Mono's `HttpWebRequest` would still use the pool |
| End the tests' programs with `_exit` | It would hide what a user meets |
| **Wait at exit** | 0 of 3,000 runs of the game and 0 of 2,000 of the match, at a load of 190 to 260. A first draft had 0 of 800 |

The wait makes Mono's races rare, and cannot rule them out. A program that exits without closing its world is not helped. It was not tried in Unity or Godot.

**Test.** `a_csharp_process_exits_only_once_a_socket_that_it_has_closed_has_ended`, which failed 6 times of 6 without the fix. Each C# program that a test runs to its end must now exit with 0.

**Cost.** An exit takes 50 ms longer on Mono, and a second longer if a closed socket's node does not answer.
