# B904. One replica's wrong clock lifted a timed ban for reads

**Found by** the outside test of access. With a replica two hours ahead, a player who was banned for an hour read there, by HTTP and by `psql`.

**Cause.** A reader's `connect` ran at the node's own calendar. So did the checks of tokens and webhooks over HTTP, which was what remained of [N20](N20-slow-calendar-issues-expired-passes.md).

**Fix.** The replicator shares two times. `connect` gets the median of the vetted calendars, which is what worlds' clocks steer towards, or the world's last time if that is later. Tokens and signatures get the median of the plain calendars, at every door. They differ because a leap that most clocks have made is withheld from worlds, and must still expire tokens. When fewer than three calendars are in reach, the date that was last agreed counts as one more.

**Not chosen.** The world's last time alone. An idle world logs nothing, so its bans would never run out for readers.

**Tests.** `security::guards::one_wrong_calendar_lifts_no_ban_and_revives_no_token`, and the unit test in `actor/src/calendar.rs`.

**Cost.** A second sort of a few readings at each round of pings. A node that has reached no two peers since it started judges tokens by its own calendar, having nothing to outvote it with.
