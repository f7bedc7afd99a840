# B9005. Idle HTTP connections kept out every WebSocket, administrator and probe

**Found by** the outside test of the limits at 2f4e801e.

**How it showed.** 8,300 callers each asked for a token and kept the connection. On the idle node, `/v1/alive` and an administrator's WebSocket then waited 18 s. A proxy's idle connections last 11 minutes, and the shipped probe restarts a node after six failures.

**Cause.** The node accepted nothing until one of 8,192 places was free, and an idle connection kept its place. At the limit on open files it closed every newcomer unread, probes too.

**Fix.** An idle connection keeps its place, or its file, only while no one else needs it.

- A newcomer closes the connection that has been idle longest, if that is a second or more. A shorter time would often meet the client's next request.
- If none has been, the next answers say `Connection: close`, which has no such race.
- If every file is in real use, as by players, 16 more are kept for trusted addresses. On those the node answers one probe, or refuses anything else with 503.

Strangers get none of those 16, or they could take them all. Behind a balancer every client has a trusted address, so a storm of retries can still beat a probe to them.

**Tests.** Two beside `Places`, and on real nodes `open_files::idle_connections_give_their_files_to_newcomers` and `a_node_whose_files_are_all_in_use_still_answers_its_probes`.

**Cost.** Two short locks for each HTTP request. Calls over a WebSocket take none.
