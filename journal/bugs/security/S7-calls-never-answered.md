# S7. One guest had an idle world refuse every call

**How it showed.** A guest acknowledged 10,000 calls, resumed the session, and sent calls 1 to 4,000. They stayed in flight for ever. Once the gateway had begun to limit calls, it never stopped.

**The cause.** A new connection does not know what its session has acknowledged, and the world passed over such a call in silence. And every refusal renewed the limit.

**The fix.** The world answers the call, with the refusal that the gateway would have given. Telling the gateway at the attach would not do, since an old connection's
acknowledgement may be logged after that. An answer is no part of the state, so this needs no revision. A refusal renews the limit only while entries wait over a quarter of the delay.

**The test.** `a_call_that_was_acknowledged_on_an_earlier_connection_is_answered` in `tenants/guests.rs`, and `refusals_do_not_keep_a_prompt_world_limited` in `admission.rs`. The world's
scenario and the simulator's model, which both expected silence, now expect the refusal.

**What it cost.** Nothing.
