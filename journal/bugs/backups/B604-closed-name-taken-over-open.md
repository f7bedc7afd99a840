# B604. A restore that took over a closed world's name was open

**Found by** the outside test of the operator's tools.

**How it showed.** `staging` was deleted, and `restore --world ember --as staging` let any guest in.

**Cause.** Only the directory was asked about the new name, and it forgets a deleted world.

**Fix.** The archive's last life of that name is asked too.

**Test.** `restored_settings::a_world_that_takes_a_closed_worlds_name_is_closed`.

**Cost.** A listing for each life of the name.
