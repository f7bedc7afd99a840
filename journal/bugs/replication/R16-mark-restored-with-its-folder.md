# R16. A mark that was restored with the data folder vouched for an old disk

**How it showed.** A machine was put back from an image that had its mark too, as a container's does. It voted as if it had forgotten nothing, and 100
acknowledged transfers were lost.

**Cause.** A mark was checked only by the kernel's boot id, and could be kept in any folder.

**Fix.** A mark names its own file, by inode and time of birth, so a copy is void. That would not catch a file system that is rolled back in place. So if the
mark's folder is not in memory, the file there only names and locks the mark, which is kept in shared memory.

**Test.** `forgetting::a_mark_that_is_put_back_with_its_folder_vouches_for_nothing`, both ways. The harness now sets a machine aside by keeping its mark's
own file, since a copy would make its return a reboot.

**Cost.** Marks of earlier releases are void, so the first start counts as a reboot. With neither folder in memory, every start does.
