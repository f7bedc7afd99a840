# U9. A half-loaded fork was moved to a node that had no room for it

**How it showed.** A fork of 200 MiB went to a node with `--memory-mb 150`, and away again as it grew.

**Cause.** A new world was placed by a guess of 64 MiB, and then balanced by the rows that had arrived so far.

**Fix.** `fork`, `restore` and `rewind` give the size when they create the world. It is placed by that, and weighs no less until it opens. No one can have more room kept than the world's quota.

**Test.** `fleet::a_world_that_is_about_to_be_loaded_is_kept_from_a_node_that_has_no_room_for_it`.

**Cost.** A new rule in the directory's log. A restore that is given up keeps its room until the world is deleted.
