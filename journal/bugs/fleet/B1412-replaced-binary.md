# B1412. A node that had to start itself again exited, if a new binary had been installed

**Found by** the outside review of the design: `cannot start again: No such file or directory`.

**Cause.** Once its file is replaced, a program's path ends in ` (deleted)`.

**Fix.** If that path is gone, the node runs `own_program` instead. That is the old binary, so a restored machine does not upgrade itself unasked.

**Test.** `restored_machines::a_process_starts_again_though_its_binary_has_been_replaced`.

**Cost.** Such a process is listed under the name `exe`.
