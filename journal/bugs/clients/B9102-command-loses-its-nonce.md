# B9102. While the first node in `REPRISE_URL` was cut off, commands that write failed

**Found by** the outside test of connectors at 2f4e801e.

**How it showed.** `reprise sql`, `import`, `outbox release` and `fork` failed for want of a nonce, although two other nodes served.

**Cause.** A node that is out of touch answers a status with a null nonce, and the command took that as final.

**Fix.** It asks the other nodes, and goes on without a nonce only if none gives one. A PostgreSQL session, which has one node, takes the nonce of that node's own copy, which is the world that it reads.
The command also probed its nodes one at a time, for 2 s each. For a request's first attempt, each now has a head start of 400 ms, as [in the clients](../../decisions/silent-nodes.md).

**Tests.** `a_write_gets_its_nonce_from_a_node_that_is_in_touch` and `the_command_asks_the_next_node_while_it_still_waits_for_a_silent_one`. The change for PostgreSQL has no test.

**Cost.** If no node is in touch, each is asked for a status once.
