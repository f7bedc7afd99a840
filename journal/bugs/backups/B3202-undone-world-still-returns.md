# B3202. An undone world still came back, in three ways

**Found by** the outside check of the second fixes to restores.

**How it showed.** Its coin was doubled if it had heard only from another undone world, if its peer had been restored and then deleted, or if the first restore was `--closed`.

**Cause.** Only direct peers that were in the plan were looked at, and a closed restore had no ancestors.

**Fix.** A world that has heard from one that is left behind is left too. For a world of a lost cluster, its peers' later lives are read from the archive. Every restore gives ancestors ([B3204](B3204-closed-restore-has-no-ancestors.md)).

**Test.** Only the third way has one in the project's harness, which is B3204's. The check's script was run for all three.

**Cost.** `restore --all` reads the births of each restored world's earlier lives.

**Since then.** The first rule left out worlds that were whole, and such a world now goes back instead ([B3402](B3402-lasting-worlds-left-behind.md)).
