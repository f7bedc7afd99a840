# B4101. While the archive was away, idle worlds kept their memory, and a sleeping one could not wake

**Found by** the outside check of the operator's tools at b27bd50b. It came with [B1001's fix](B1001-sleepers-wake-together.md).

**How it showed.** Three nodes held eight sleeping worlds, of which five fitted. The archive went away, and each world got one write. The sixth answered `unavailable` on every node until the archive was back.

**Cause.** A copy fell asleep only once the archive was done with it. The other way to make room drops a copy's state only for a world with a lower id. So play waited for the archive.

**Fix.** The archive needs a copy's log and snapshots, and not its rows. So an idle copy whose memory is wanted now falls asleep at once, and goes on archiving and trimming in its sleep, with the same alarms and limits.
It logs `Asleep` only once the archive is done, so a restart before then wakes it as usual.

**Options that were not built.**

- *It drops its state and goes to the back of the queue,* as one that waits to deliver its outbox does. It would then want its memory back, so idle worlds would take turns for the whole outage, ahead of one with a higher id.
- *It sleeps, and wakes now and then to try the archive.* On a full node it would not be woken, and its log would count against no backlog meanwhile.

**Test.** The scenario `worlds_take_turns_while_the_archive_fails`, for the planted bug `sleep-waits-for-the-archive`. With the fix, the finder's script had all eight worlds answer, the slowest in 6 s.
The scenario's first form waited for all three copies to be loaded at once, and its second sent each input only once. Each failed in some seeds though the worlds woke, so it now repeats the input as a client would.

**Cost,** by reasoning. Such a copy takes a turn for each of its tries at the archive, as it did awake.
