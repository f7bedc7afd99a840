# WEAK-2. A machine that is restored with its memory, or two old disks, can lose writes

**Open.** No fix exists. It was found by reading the guarantees, and a second reader could not refute the argument.

**How it shows.** a and b commit a write while c is away. Then b is put back with its memory and meets only c. Or a and b are both put back from images, and meet c. The world goes on without the write.

**Why it stays.** In the first case b and c are, bit for bit, what they would be had a died before the write. They are then owed progress, since any one node may die.
In the second, all three are what they would be after a power cut before the write, which they must also survive. A node acts only on its state and what it is sent, so it acts alike in both runs.

It takes a counter that is not put back. [N29](N29-restored-memory.md) reads one where the hypervisor offers it, and [B312](B312-image-with-two-seats.md) closes the case in which one of the two is known to be harmed.

**Tests.** `a_machine_that_is_restored_with_its_memory_loses_nothing` and `two_old_disks_lose_nothing`, in `crates/replication/tests/scenarios/known_bugs.rs`.
