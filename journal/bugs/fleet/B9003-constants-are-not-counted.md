# B9003. A module's constants were copied for every world and never counted

**Found by** the outside test of the limits at 2f4e801e.

**How it showed.** A module made a table of 12 MiB as it loaded. A node of 1,500 MB accepted 250 matches of it, counted 767 MiB, and held 3,740.

**Cause.** Each instance gets its own copy of what preparing wrote, and each world has the module's bytes. A node counted 2 MiB for any copy.

**Fix.** A copy reports both, beyond the first MiB, as `unweighed_bytes`. That counts wherever rows do: in the node's fullness, in the overhead by which the directory places worlds, and in the queue for memory.
A sleeping copy remembers it, and reserves as much before it wakes. No outcome depends on it, other than through a cap, which is logged.

Mapping the image copy-on-write would save the memory and not only count it. That changes the sandbox on the path of every call, and was not tried.

**Test.** `uncounted::a_node_takes_no_more_matches_than_their_modules_constants_leave_room_for`.

**Cost.** None. A match is still counted only once it has started, so a burst can go past the limit by what is being made at that moment.
