# N48. A view that was too costly to follow while it loaded had no penalty

**How it showed.** By reading. Its player was told `throttled` and could open the same feeds again at once, where LIMITS.md gives "no reads for 5 s".

**Cause.** Gateways blame the watchers of a feed that has been given up on, and know of a watcher only once its view is ready.

**Fix.** The view actor itself penalises those whose views it is still loading or resuming.

**Test.** `a_view_that_is_too_costly_to_follow_before_it_is_ready_has_the_same_penalty`, in `node/tests/views.rs`.

**Cost.** Such a player waits five seconds, as one does whose view was ready. A resume that is overrun still goes straight on to one load.

**Last change.** Another reader has read it and found no fault.
