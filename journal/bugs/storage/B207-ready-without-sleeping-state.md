# B207. A node was ready while it had no state for its sleeping worlds

**Found by** the outside test of seats and storage.

**How it showed.** A node with 100 sleeping worlds lost its packs, and was ready a second after it started. When the other disks were lost, most worlds could not be recovered.

**Cause.** A copy starts asleep on its log's word alone, and counted as ready before its first turn to wake.

**Fix.** `/v1/ready` waits until each such copy has loaded its state and served once. Clients are served meanwhile, as before.

**Test.** `sleep::a_node_is_not_ready_until_each_sleeping_copy_has_its_state`.

**Cost.** A restarted node is ready a second later for each 50 sleeping worlds.

**What failed.** The first test removed every pack, and passed without the fix: some copy was always fetching, which kept the node unready. It now damages only the copy that wakes last.
