# B810. A script that threw in an `async` function as it loaded was published

**Found by** the outside test of modules, upgrades and timers.

**How it showed.** Half of a map of prices was filled, and a sword cost nothing.

**Cause.** The engine ran the pending jobs, and looked at neither their errors nor rejected promises.

**Fix.** A job that throws fails the load. So does a rejected promise that has no handler once every job has run.

**Test.** Four refused scripts, and one that handles its rejections late, in `sdk/typescript-module/tests/tests/projects.test.ts`.

**Cost.** None.
