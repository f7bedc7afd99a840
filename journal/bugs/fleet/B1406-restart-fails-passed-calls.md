# B1406. A rolling restart ended calls as unknown, at a node that never stopped

**Found by** the outside review of the design. In 18 restarts, callers at a node with no copy got 18 to 29 answers of 504, and about a hundred of 503.

**Cause.** That node never tried a second voter. It also sent requests on connections that a stopping node was about to close unread.

**Fix.** A body of up to 2 MiB is held, charged to its caller, and goes to the next voter if one says that it has not run it. A stopping node marks every answer, refuses requests until it exits, and keeps idle connections for 400 ms. A request is sent only on a connection that has had an unmarked answer within 50 ms, and an `OPTIONS` fetches one if need be.

**Attempts that failed.** Without the `OPTIONS`, and with 50 ms in place of 400, one call in 8,273 was still unknown on a busy machine. With both it was none in 13,456, and none in 12,224. The mark was at first `Connection: close`, which a proxy may put on every answer, and then nothing was passed on at all.

**Tests.** `stops::a_call_that_a_stopping_voter_turns_down_is_passed_to_another`, and the unit test in `node_links.rs`. The first does not forbid 504, which a starved machine can cause.

**Cost.** One more round trip for a request that is passed on after 50 ms of quiet. A stop takes up to 400 ms longer. A node that stalls for that long between the check and the request can still leave it in doubt.

## A stop was shorter than a call's wait

**Found by** the outside check of clients and access at 38b04800, which ran the first script again. It showed in two runs of five, with one to three answers of 504, and was put down to the stall above.

**That guess was wrong.** With the nodes' logs beside each 504, five runs of six showed it, always at the first restart, and always 3.1 s after the signal. The script restarts the node that took the publish a second after it.
The other two were still compiling the module, which took about 4 s on a busy machine. A running node waits 5 s for a call's outcome. A stopping one exited after 3, and cut the calls that it had taken.
Any stall of a world of 3 to 5 s did the same, and to direct callers too.

**Fix.** The hand-over keeps its 3 s, and the requests that the node has taken get 6. So each call has the answer that a running node would have given.

**Test.** `stops::it_waits_for_a_slow_call_as_long_as_a_running_node_would`.

**Cost.** A stop with a slow request takes up to 7 s in place of 4. The shipped unit and pod allow 10. A publish or an export can still outlast that.

**What the script still shows needs no restart.** With the fix, on a debug build and a very busy machine, no stop cut a call. But in six runs of six, two to four calls timed out after their full 5 s. So did eight in each of two controls, which restart nothing.
A copy of the script that first waits for every voter to run a call had only 200s, in four runs and 40,000 calls.

A first publish returns once its own node has compiled the module ([N44](../security/N44-first-compile-passes-for-overload.md)), and a world that is busy at once seems then to wait for the other two.
One call did not show that, with their compilers paused for ten seconds. So it may take a backlog, and what holds the calls was not traced. No fix was tried, and it has no test.
