# Metrics

Two things shaped them. The action's path was to pay only nanoseconds, and a scrape matters most when
something is stuck. Only one design was built, so the alternatives below were rejected by argument.

**A scrape asks no actor.** `status` goes to a gateway and then to the world's executor, so it waits as long as
they do. Instead each actor leaves its figures in a meter that it shares with the scrape. Lag is stored as
*since when* the oldest entry has waited, and a flush as *since when* it has been running, so both go on rising
while the thread that would have updated them is blocked. A test kills two nodes of three and scrapes the last.

**No shared counters.** A library's histogram is a few atomic exchanges on memory that every gateway writes.
Here each gateway has its own, which it alone writes, with plain loads and stores; the scrape adds them up. The
world pushes eight bytes for each transaction, and the executor folds those in once for each announcement.
That left only the text format for a library to do, which is 70 lines, and `promtool` checks it.

**Bounded labels.** There is no end of callers, and the one worth naming is costly *again and again*. So a
world watches 32, a newcomer replaces whoever has cost least, and five are shown. In a test with 9,000 callers
who each come once, and one who comes 1,000 times at the same price, that one is first and its total exact.

**A counter that appears at 1 has no rate.** `increase(...) > 0` would have missed a copy's first rebuild,
which is the one that matters. That rule compares with 15 minutes ago instead, and `promtool test rules` shows
that it fires and then clears.

**The configuration file is the flags.** A struct of its own would have been a second list to keep in step. The
file is turned into arguments, and the parser's complaints are turned back into keys.
