# B8406. In C, one call in JSON before the welcome suspended every time-out

**Found by** the outside test of clients at 2f4e801e.

**How it showed.** With the only node paused, calls with a time-out of 200 ms were settled after 10 s.

**Cause.** Such a call needs the schema, so it and all later requests waited for the welcome, where nothing watched their deadlines.

**Fix.** They wait in a queue, and each call is refused when its deadline passes.

**Tests.** `calls_that_wait_for_the_first_welcome_are_refused_when_their_time_is_up`, in `sdk/c`.

**Cost.** None.
