# B1208. `reprise dev` in a copy of a project published to the first project's world

**Found by.** The outside test of a studio's daily work.

**How it showed.** The copy's nodes exited, it said that it was ready, and it dropped a column of the original.

**The cause.** The copy has the same ports and token, and any healthy answer passed for its own. Its `cluster.json` also had the original's paths, so `cluster down` there stopped the original, and a copied `dev.json` sent commands to it.

**The fix.** `cluster up` refuses ports that its own nodes do not hold, and looks at its children after a healthy answer too. Paths come from the folder that was given. `dev.json` names its project.

**The test.** `cluster/copied_folders.rs`, and `a_copy_of_a_running_project_does_not_reach_the_originals_world`.

**What it cost.** A copy and its original cannot run at once.
