# B708. A world whose name was used before took no write by PostgreSQL's protocol

**Found by.** The outside test of SQL and its connectors.

**How it showed.** Every write was told to send a header that the protocol does not have.

**The cause.** The connection never sent a nonce.

**The fix.** An administrator's connection learns the nonce at sign-in, and sends it with each write.

**The test.** `a_write_goes_to_the_world_that_had_the_name_when_its_connection_began`, in `cluster/prepared.rs`.

**What it cost.** One more request at sign-in.
