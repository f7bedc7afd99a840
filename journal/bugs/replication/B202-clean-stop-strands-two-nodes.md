# B202. After a clean stop of the cluster, two intact nodes of three never served

**Found by** the outside test of seats and storage.

**How it showed.** SIGTERM to a, b and c in turn. b and c were started again, with no reboot, and asked for `node lost a`.

**Cause.** b saw that a was absent, so it ended its life with a note. c kept that note in memory, and was stopped next.

**Fix.**

- A node that is asked to stop tells its peers. They leave no note on its account, so after a stop in turn any two have their seats.
- A keeper logs the note, and logs its spending before it answers. It honours the note for as long as its own life or its heir's lasts. So two nodes that are stopped and started beside a dead third serve too.
- A node exits only once its keeper's ping shows that the note has arrived. The simulator lost a last message in the first seed of the new scenario.

The first two need revision 7. The model's keeper already never forgot.

**What failed.** Logging the note mends only the pair that has the keeper. Letting a life go on if its mark is good loses writes: the keeper may later spend the note on an image from the stop (`life-outlives-note` in the model).

**Test.** `reboots::any_two_nodes_serve_after_all_three_were_stopped_in_turn`, `a_note_outlasts_a_restart_of_its_keeper`, and the scenarios `any_two_serve_after_a_clean_stop` and `keeper_of_a_note_restarts`.

**Cost.** Suppose that a was stopped by hand and its machine is up. If b is then stopped by hand and rebooted afterwards, the world waits for a. A reboot through systemd still leaves a note.
If a has *failed*, b still leaves a note, and then cannot serve with a alone.
