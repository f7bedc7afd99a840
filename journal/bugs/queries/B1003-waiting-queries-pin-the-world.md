# B1003. Waiting queries took a node to twenty times its world

**Found by** the outside test of stress.

**How it showed.** 200 guests asked for sums over a world of 241 MB in which 30,000 rows changed a second. A node of 2,000 MB reached 5,217 to 7,213 MB.

**Cause.** A large read freezes the tables as it joins the queue. Each of up to 256 kept its own version of every leaf that was written meanwhile, and nothing counted those bytes. Views that load in a job did the same.

**Fix.** Each tree counts the bytes of the leaves that it copies. The difference between two views' counts is what the older one keeps alive, up to the world's size. That is taken from a pool of an eighth of the node's memory, and a read that would overfill it gets `overloaded` (`actor/src/frozen_views.rs`). Players may fill half. The script's peak is now 1,229 MB, on a debug build.

**What was weighed, and not built.** Stopping the oldest reads, as some databases do, would stop those at the head of the queue, so none would finish. Running reads in rounds on one version would make a login wait for a long report. Counting every view would let one long report get all others refused, so the costliest is left out.

**Test.** The unit tests of `frozen_views`, on a real store.

**Cost.** An addition each time that a leaf is copied. In the script, which asks for several times what its two cores can do, most queries are now refused. The newest and the costliest view may each still keep as much as the world weighs.
