# C17. The command line waited a minute for a paused node, and tried no other

**How it showed.** With the first node of `REPRISE_URL` stopped by SIGSTOP, `call` and `sql` failed after 60 s, although the other two served.

**Cause.** A paused node takes connections. One attempt may last 60 s, and the patience for all of them was 10 s.

**Fix.** Given several nodes, the command line asks `/v1/alive` first, and passes over a node that is silent for 2 s. So the paused node is never sent the request,
and that works for requests that cannot be repeated too. The node that a redirect names is asked in the same way.
A node that has had a read or a keyed request for 3 s is asked too, and if it is silent for 5 s while another answers, the request goes on to the others.
Any other request is safe only with the node that has it, so that is awaited for a minute, and it then ends as `unknown`. `status` waits 10 s at a time for each node, and asks twice.

The first form of this fix had two faults. A node that was only slow was never asked while another was quick to refuse: it now gets a last turn, if it says within 10 s that it is alive.
And asking before every request tripled a long command's arrivals, which are rationed by address: a node that has just served is no longer asked.

**Test.** `in_doubt::a_paused_node_is_passed_over_and_is_sent_nothing_that_it_could_run_later`, and the four after it.

**Cost.** One more small request for each command and each retry, and 2 s for each request while a node that comes earlier in the list is paused. A thread for each request.

The minute is now one of silence, so an answer that keeps coming over a slow link is not cut off (the test in `api/exchange.rs`).
