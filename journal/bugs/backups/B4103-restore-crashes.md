# B4103. `reprise restore` now and then died of a segmentation fault

**Found by** the outside check of the operator's tools at b27bd50b.

**How it showed.** Once in a few hundred runs on a busy machine, a restore ended with signal 11 and printed nothing. With `--jobs 64` on four cores it took 151, 1,083 and 3,349 runs. With `--jobs 1`, none of 42,531 did.

**Cause.** The kernel's log put each crash at one instruction of `pthread_detach`, in glibc 2.36. That reads a thread's descriptor just after marking it detached. If the thread ends in between, its stack may be unmapped, and the descriptor lies there. Rust detaches a thread when its handle is dropped, and the restore dropped those of threads that had nothing to do.

**Fix.** The restore joins its threads. Other threads that may end at once, in the node and in the commands, start by `spawn_detached`, and wait until they have been detached.

**Test.** None in CI, since the window is a few instructions of the C library. `b4103_restore_crashes.py` showed it by chance within four minutes.

**Cost.** One more wake-up as such a thread starts, by reasoning. None of them is on the path of a call.
