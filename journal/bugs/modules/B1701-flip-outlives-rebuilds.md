# B1701. A flipped bit in a running module outlived each rebuild

**Found by** the outside test of earlier fixes.

**How it showed.** A price of 100 became 36 on one node. Its copy was caught and rebuilt five times, and said 36 after each.

**Cause.** A rebuild was given the cached module, with the caught instance's memory as a spare.

**Fix.** When a copy is rebuilt or stopped, the node forgets every loaded module and interpreter, before the rebuild loads one.

**Test.** `loading::a_module_that_may_be_corrupt_is_not_given_out_again` covers only the forgetting. The script that flips the bit in a real node no longer shows the bug. The simulator shares one runtime among its seeds, and does not do this.

**Cost.** After a rebuild, each module is compiled again when it is next loaded. Another world that shares the flipped code keeps it until it is caught too.
