# S21. Another user's `.reprise/dev.json` set a node's flags

**How it showed.** A file in a shared folder named an archive, and a node that was started beneath that folder sent its worlds there.

**The cause.** Every command took any variable from the nearest such file, whoever owned it.

**The fix.** The file counts only if the user owns it, and only for the three variables that `reprise dev` writes.

**The test.** `a_projects_file_cannot_choose_an_archive` in `projects.rs`, and the test in `project/local.rs`.

**What it cost.** A command run with `sudo` no longer finds the user's project.
