# B404. Just after a restart, a plain deletion dropped a whole outbox

**Found by** the outside test of the connectors.

**How it showed.** A deletion was refused because 20 messages waited. Straight after a restart, the same command went through.

**Cause.** The primary asked its courier whether it was busy. A courier has no work while the state is loaded or replayed, so "not known yet" was read as "empty".

**Fix.** `Delivery::inherited` gives a state's progress only once it has run an entry of the present epoch. Without it the debt is `Unknown`, and the world is not ready. A fenced world is exempt, since a rewind carries its outbox over.

**Test.** The scenario `sender_is_deleted_before_it_has_replayed`.

**Cost.** A world that has stopped at a poison input has no state either, and now needs `--force`. The last line of `rewinds::a_rewind_refuses_another_clusters_folder` deleted such a world, and now forces that.
