# B103. One replica's full disk failed every call that added a row

**Found by** the outside check of histories.

**How it showed.** Another program filled one disk. Every insert was refused as "nearly full" until that node was killed.

**Cause.** The cap followed the fullest node within reach, even one that could no longer write.

**Fix.** A node whose log has found its disk full counts no more than one that is away. One that is only nearly full still caps its worlds, which is what keeps it from filling.

**Test.** `full_disks::a_world_grows_on_beside_one_disk_that_another_program_has_filled`.

**Cost.** That node may need more room to catch up than it had.
