# S20. Any local user could read an archive in a folder

**How it showed.** Its files had the mode 644, and held every private row and seed.

**Cause.** They were made with the default modes.

**Fix.** Files are made with the mode 600 and folders with 700. A world's folder that an earlier release left open is closed when it is next written to.

**Test.** `archiving::no_other_user_can_read_an_archive_in_a_folder`, and `a_worlds_folder_that_an_earlier_release_left_open_is_closed`.

**Cost.** Nodes that share a folder, and the commands that read it, must run as one user. The folders of names that are never written to again keep their modes.
