# B9004. A player who reconnects is kept outside until their own waiting calls have run

**Open.** Found by the outside test of overload at 2f4e801e.

**How it showed.** In an idle world, a player makes 4,000 calls of about a millisecond, with a budget of 100, and their socket breaks. The next welcome takes 3 to 6 s (7 tries of 7). If another player made those calls, it takes 20 ms. With a budget of 10 ms it took 1.5 s. On starved cores, invited players were outside for up to 19 s, probably for this reason.

**The promise.** LIVE-27, and "Resumed sessions and administrators never wait" in `docs/reference/limits.md`. It takes an ordinary fault, a broken socket.

**Cause, as read.** `node/src/commit/scheduler/mod.rs:141` puts a resuming `Attach` at the back of its account's queue.

**A fix to try.** Let a resume pass the account's waiting calls, and drop those of the old connection, which the client repeats anyway.

**Script.** `tests/known-bugs/fleet-6/b9004_resume_waits_behind_calls.py`.
