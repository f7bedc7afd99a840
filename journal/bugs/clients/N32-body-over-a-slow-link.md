# N32. A large module could not be published over a slow link

**How it showed.** By reading, after [C5](C5-large-call-never-settles.md). A module may have 16 MiB, which takes 268 s at 500 kbit/s. Any body of over 3.7 MB got "took too long to arrive".

**Cause.** A request's body had 60 s in all, however steadily it came.

**Fix.** Each 32 kB that arrives within the body's limit earns a second, and no more than 60 s can be in hand. So a body that trickles or stops is dropped about a minute later, whatever it sent first.

**Test.** `a_body_that_takes_over_a_minute_to_arrive_is_read` in `conformance/slow_links.rs`, and the trickle in `http/bodies.rs`.

**Cost.** A player who keeps that pace can hold a body's room for two minutes, and an administrator for twelve. The bounds on that room are as they were.
