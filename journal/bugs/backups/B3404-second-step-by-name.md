# B3404. A restore in two steps doubled a message if the second named its world

**Found by** the outside test of backups, restores and files.

**How it showed.** A shop's archive lacked its first message, which the hub's had. `restore --all --except shop` and then `restore --world shop` both passed, and the message ran again.

**Cause.** Only `--all` replayed what the restored worlds had heard before.

**Fix.** Every restore of a life that was lost does so.

**Test.** `lone_restores::a_restore_in_two_steps_compares_the_second_with_what_the_first_had_heard`.

**Cost.** Such a restore replays the live worlds that came from the same cluster, if its own module can send or take messages.
