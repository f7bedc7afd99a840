# A sleeping world kept an old revision, or its cap

**Found by** the simulator, at seeds 40006355 and 40003369 of [a long sweep](../../runs/two-hundred-thousand-seeds.md), and again at 880100650.

**Cause.** Each copy woke once when the directory's revision rose. If a voter could not pledge just then, the world slept at its old revision until it was used, or for a day. Nothing woke a capped world when room came back.

**Fix.** A sleeping primary takes a turn to wake once every holder can pledge, or once its voters have room.

**Test.** The scenario `revision_rises_after_a_world_sleeps_again`. The cap has none of its own; the storms check that no world stays capped.
