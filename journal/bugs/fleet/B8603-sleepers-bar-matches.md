# B8603. Sleeping worlds count as memory in use, so nearly empty nodes refuse every new match

**Open.** Found by the outside test of the fleet at 2f4e801e.

**How it showed.** Three nodes of 600 MB hold 25 sleeping worlds with 476 MiB of rows. After 33 empty matches the next gets 413, "no memory for another world", and so do retries, while no node uses over 160 MiB (2 runs of 2). If the sleepers are small, all 120 matches are made.

**The promise.** `docs/operate/fleet.md`: "Worlds that sleep are not counted", and "A node may hold more sleeping worlds than fit in its memory". It takes plain use. f116f0ee has it too.

**Cause, as read.** `is_crammed` (`directory/src/placer.rs:286`) adds every listed world's bytes, asleep or not. It applies once a node's copies take 128 MiB beside their rows. So a node of any size, once its sleepers reach 75%, has room for only a few dozen awake worlds before creations fail.

**A fix to try.** Let the directory know each node's sleeping bytes, and leave them out, as repair does.

**Script.** `tests/known-bugs/fleet-6/b8603_sleepers_bar_matches.py`.
