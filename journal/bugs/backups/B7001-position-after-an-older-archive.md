# B7001. A position goes down after a restore from an archive of the last release

**Found by** [the outside check at 824657ee4](../../runs/promise-check-with-workers-and-cells.md#restores), in `restore_histories.py 9215 upgrade busy lag cut --steps=24`.

**How it showed.** f116f0ee restored a world twice within a minute, which opened it 64 s ahead of the time. The cluster was lost, and the new `restore --all --at` took an earlier life.
That opened 50 million below a position that a client had seen, against BAK-8. No row or message was wrong.

**Cause.** This is the half of [B4907](B4907-position-after-two-restores.md) that its fix missed. That takes its floors from archived directories, and f116f0ee archives none.

**Fix.** When a cut goes by a listing, every archived life of every name gives a floor. At first only the names that it restored did, so a world that was published under another within that minute could begin lower.

**Test.** `unrecorded::there_no_position_goes_down_after_restores_in_quick_succession`, and `nor_that_of_a_name_which_is_not_brought_back`, which both fail without the rule `Floors`.
On real nodes, three restores by f116f0ee and one by the new command went down by 126 million before the fix, and rose after it.

**Cost.** Such a restore reads the opening of every life in the archive, whose folders it lists already.
