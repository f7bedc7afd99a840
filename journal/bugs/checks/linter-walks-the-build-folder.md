# The linter could fail by chance beside a build

**Found by** a run of `npm run check` during a build, which is how `./x test` runs it.

**How it showed.** Biome failed with "No such file or directory", of a temporary file of the compiler's under `target`.

**Cause.** It lints only the folders that it is given, but first walks the whole tree for nested settings.

**Fix.** `biome.json` keeps it out of `target` altogether.

**Test.** None, since it takes a file that goes during the walk. It showed once.
