# B1119. A refusal that calls a first publish an upgrade failed a seed

**Found by** seeds 940013899 and 940016364 of b27bd50b.

**How it showed.** A world was deleted and published anew under its players. One that had signed in was told "an upgrade has just changed `connect`; try again", and the check found no upgrade.

**Cause.** The gateway had no module yet, so it sent no account, and the first publish came before the claim. The refusal is right and passes. Only its word for the publish is loose.

**Fix.** The check takes that one message as explained in a world that has been made anew. The product's words were left, since they are made by a logged input.

**Test.** None. The seeds were not run with this change.

A second reader found this wider than it need be: it should cover only claims that were sent before that publish. It has not been narrowed.
