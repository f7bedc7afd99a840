# N82. A world with large inputs of its own waited for all of another's very large one

**How it showed.** By reading, and then in a unit test. While one world's 8 MiB crossed a slow link, another sent two entries of 600 KB. The second had to cross in parts, so it waited for all of the first world's,
and its own world's small messages waited behind it. Nothing was lost. It was what [N67](N67-one-queue-for-all-worlds.md) had left.

**Cause.** A link assembled one message at a time, so a turn could not end within one.

**Fix.** A turn ends after each MiB of a message, and the receiver assembles several (`peers/assembly.rs`). A world has only one begun at a time, so its messages keep their order.
Each part lists the others that its sender has begun, and the receiver drops any that is not listed. So nothing stays of one whose end was lost, or that was given up.

What a link assembles had no bound. It is now 96 MiB in 33 messages, which a sound peer cannot pass.

**Test.** `a_world_with_large_entries_of_its_own_passes_a_very_large_one` in `cluster/slow_peers.rs`. `a_smaller_parcel_passes_another_worlds_very_large_one` and the four after it in `peers/parcels.rs`, and the one in `assembly.rs`.

**Cost.** A part has one more field. Very large messages of several worlds now share a link, so the first of them ends later than it did, and the last no later.
While they do, the receiver holds up to 32 MiB more of a sound peer's. These are calculated.
