# S16. A query could not be stopped, so costly ones held up everyone's

**How it showed.** Guests of one address kept a player from loading 4,000 rows for a minute. A token did the same with two small worlds, and went on after it was revoked and they were deleted (also K31).

**The cause.** Allowances and places among the jobs were by identity, threads were shared by world, and a job never asked whether anyone still wanted it.

**The fix.** A gateway holds an `Awaited` for each read. When that is dropped, for whatever reason, the read's budget fails at its next row. The guests of an address have one allowance and a share
of the places, and once they have that their queries are not even tried on the world's thread. A read waits for a turn among its party's before it enters a lane (`server/src/jobs.rs`), and issued tokens, whose reads can be long, share one lane that never has every thread.

**The test.** `a_query_stops_when_its_websocket_closes` and `a_query_stops_when_its_http_client_hangs_up` in `tenants/crowding.rs`, and those in `quotas.rs` and `jobs.rs`.

**What it cost.** The guests of an untrusted address together read as fast as two players. One token's queries use half of the threads, where they could use all but one.
