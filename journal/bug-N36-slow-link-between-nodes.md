# N36. A copy is never rebuilt over a slow link

**This is open, and no fix has been tried.**

**How it showed.** `reprise-chaos --seed 7111 --rate 300`, with all links sharing 16 Mbit/s and a queue of 300 ms, broke `liveness` after a wipe. That load nearly filled the link. But with no
load at all, a wiped node had not fetched 10 MB after a minute, and the other two took each other for dead 234 times. dce1050 does the same. With a queue of 50 ms the two kept in touch, and
the fetch still did not end. At 100 Mbit/s it took two seconds.

**Cause,** by reading and by the logs. A peer is taken for dead after 160 ms without a whole message, and a piece of a snapshot is one message of up to 1 MiB, behind which the pings wait. The transfer is
then dropped (`keeper/fetch.rs`), so the piece is thrown away when it comes, and is asked for again.

**A fix to try.** A link between nodes on which bytes move is alive, as a client's now is. Keep a piece that comes late, and do not ask again for one while others are arriving.

**Test.** `tests/known-bugs/promises/congested_link.py`, which is expected to fail.
