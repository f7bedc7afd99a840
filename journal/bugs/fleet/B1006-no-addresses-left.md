# B1006. A node ran out of addresses at 16,129 worlds that were awake

**Found by** the outside stress test. Further matches were created, stopped with `mmap failed`, and gave 504.

**Cause.** A world reserves 8 GiB of addresses, and placement counted only memory.

**Fix.** A node with over 15,000 copies awake tells the directory that its memory is all taken. New worlds then go elsewhere, or are refused as `too_large`. Smaller reservations were not tried, since they put bounds checks into every module.

**Test.** None in the repository, since it takes 15,000 worlds and 5.5 GB. In the outside script 15,027 matches were made, the rest were refused, and a lasting world was still published. `a_node_that_is_full_of_small_worlds_is_given_no_more` covers the directory's part.

**What is left.** Waking is not counted. A node that has gathered over 16,000 sleeping worlds runs out as before if all of them wake together.
