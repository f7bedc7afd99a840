# B8311. A copy takes the place of a world whose name is pending

**Fixed.** **Found by** the outside test of restores at 2f4e801e.

**How it showed.** With ember pending, `restore --world ember --as ember-2` took its line, and `restore --all` then finished without ember.

**Cause.** "Copy or successor" was decided twice: by whether the name was listed, and again on a refusal of the planner. Neither saw a pending name.

**Fix.** `makes_copy` alone decides, and a name or a line that is pending is in use. The report says which was made.

**Cost.** To rename a pending world, first free its name with `reprise world delete`.

**Test.** `restore_checks::a_pending_name_keeps_its_time_in_a_cluster_with_another_archive_and_beside_a_copy`.
