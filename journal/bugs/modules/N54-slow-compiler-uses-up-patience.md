# N54. A publish that was slow to compile did not wait for its world to start

**How it showed.** On a very busy machine `a_deleted_world_stops_waiting_for_its_module_to_be_compiled` failed once. The nodes' logs show that the new world was made 15 s after the publish came,
and that it served a tenth of a second later. No module ever reached it. The test had thrown the answer away. With the first compiler held for 13 s, two publishes of three got 503, `this copy is catching up`.

**The cause.** A publish gives up with `unavailable` on a copy that is not serving once it has waited 12 s. That was counted from its arrival, so compiling could use it all up, and a new world's
copy never serves at first. Nothing was lost, but a world with no module was left until the publish was repeated. A restore had the same fault.

**The fix.** The 12 s are counted from the end of compiling. The 60 s for the whole publish are as they were.

**The test.** `a_slow_compiler_does_not_use_up_the_wait_for_a_copy_to_serve` in `tenants/modules.rs`. The test that first failed now repeats a publish that gets a 503, and prints each answer.
Its two neighbours that threw away a call's answer repeat one that gets a 503.

**The cost.** None.

**Second reading.** The fix holds. A request compiles once, so its 12 s start again only once, and the 60 s still count from its arrival and are checked first. With the compiler held for 31 s,
four publishes of four made their new world. The three changed tests keep every assertion and limit, and are as strict about what they test. One repeated its publish after any error, which could
have hidden a wrong one: it now does so only after a 503.

## A dropped sync was not asked for again

**How it showed.** By reading, and then in a gateway that was run by itself. After 31 s of compiling, a publish asked once for a sync. When that was dropped it waited, and got `unavailable`.

**The cause.** The pause before a repeat was as long as the whole request had taken so far, and had no bound.

**The fix.** For a sync and for an input alike, it is as long as that one wait has taken, and at most a request's timeout. Every other wait of an errand was read: each has a deadline,
and those for a start, an ending or a failover ask again at each sweep.

**The test.** `a_sync_that_is_dropped_is_asked_for_again_as_soon_however_long_the_module_took_to_compile`, in `node/tests/errands.rs`.

**The cost.** None.
