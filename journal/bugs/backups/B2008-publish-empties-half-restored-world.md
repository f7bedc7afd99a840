# B2008. A publish emptied a half-restored world, and `restore --all` then called it live

**Found by** the second outside test of the operator's tools.

**How it showed.** Both commands exited with 0, and the world had none of its 20 rows.

**Cause.** A publish took such a world for a new one, and the restore took any world with a module for restored.

**Fix.** From revision 7 the publish is refused. `--all` also fails for a live world that was begun afresh, if the archive has an undeleted one of its name.

**Test.** `restore_plans::a_publish_does_not_pass_for_the_rest_of_a_restore`.

**Cost.** To give a restore up, delete its world.
