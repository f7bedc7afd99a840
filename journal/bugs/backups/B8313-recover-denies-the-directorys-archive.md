# B8313. `recover` said that the archive had nothing of the directory

**Found by** the outside test of backups at 2f4e801e.

**How it showed.** Two disks were lost, and the archive had more of the directory than the third. `recover --dry-run` printed "archive has nothing of this world" for it.

**Cause.** It looked up the name `(directory)`, and the folder is `.directory`. `node lost` had its own lookup, which was right.

**Fix.** Both use one function. For the directory, the advice is `restore --all` in a new cluster, in place of accepting the loss.

**Test.** `the_directory_is_looked_up_under_its_name_in_the_archive`, in `cli/src/recover/account.rs`.

**Cost.** The report replays the archived directory.
