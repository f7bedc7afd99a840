# B9302. Given a time in the future, `export --at` gave the present rows

**Found by** trying at 2f4e801e what users of other databases have reported.

**How it showed.** An operator in UTC+9 typed the time on the wall, which is nine hours ahead in UTC. The export exited with 0, and had the damage that it was meant to precede. `restore --all` refused, but advised `--assume-idle`.

**Cause.** A world that was idle now was taken to be idle until any later time. So was one that had been deleted, or fenced.

**Fix.** A time that is over 3 s beyond the reader's clock is a `Point::Ahead`. It is refused unless the world's log, the directory's (in a restore) or the nodes' heartbeats have reached it, and the error says that times are in UTC.
The reader's clock alone cannot decide, since a world's time may be ahead of it. Only `--to` still takes such a time, as it takes a position beyond the end.

**Test.** `a_time_that_has_yet_to_come_is_refused_even_of_a_world_that_has_ended`, in `past/tests/stories/restores/unreadable.rs`.

**Cost.** None for other times.
