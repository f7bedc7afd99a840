# N45. Large imports in many worlds exhausted their nodes' memory

**How it showed.** A token sent the parts of 800,000 rows to each of ten worlds, and then asked for all to be written. Three nodes of 2 GB passed 2.5 GB within two seconds.

**Cause.** The fix of [N23](N23-import-is-half-applied.md) bounded one import by a node's memory, but each world has its own thread, and the last step is too small a request to count against
a token's share. Also, each world kept the room that its lists of changes had ever needed: over 300 MB, for 12 MB of rows. So one import after another did the same.

**Fix.** A node's executors write one import in parts at a time, also when they replay their logs. The lists give back what is beyond 32,768 changes. The same attack now peaks at 1.4 GB.

**Test.** `tenants/importing.rs`. The node grew by 1,148 MB, and now by about 250.

**Also.** A restore brought the parts that were waiting, and its receipts are its caller's word. A forged part was decoded before it was weighed, at 32 bytes of memory for each of its bytes. Now a restore
brings none, and no other receipt can pose as one: `a_restore_brings_no_parts_even_if_they_pose_as_other_receipts`.

**Cost.** A world that comes to the last step of such an import stands still while other worlds on the node write theirs.
