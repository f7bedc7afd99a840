# B9962. A world with no module loses its secret when it is restored onto older nodes

**Fixed.** **Found by** the outside check of checked restores.

**How it showed.** The dry run passed. The restore failed after its record, and its repeat took the world for restored.

**Cause.** The fix of [B8312](B8312-bare-world-loses-its-settings.md) sends a secret by a route that nodes of 2f4e801e lack.

**Fix.** The check refuses such a world if the nodes are of an earlier release.

**Test.** The finder's script, with the last release's nodes. No test in the gate has both binaries and this scene.
