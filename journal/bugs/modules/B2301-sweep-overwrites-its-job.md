# B2301. A sweep overwrote what its reducer had written to a repeating job's row

**Found by** the outside test of the fixes to modules and clients.

**How it showed.** A reducer cleared `every` in its row and then swept, and the job went on for ever. A job that a visit deleted came back too (B2308).

**Cause.** `sweep` stored the whole of the reducer's argument. It always had between slices, and the fix to B801 made it do so at the end.

**Fix.** Each SDK notes a repeating job as it fires. A column that the reducer has not changed in its argument keeps its stored value, and a row that has been deleted is not stored again.

**Test.** The last three of `jobs.test.ts` in the TypeScript SDK, and the last of the world's `payroll.rs`.

**Cost.** Each slice of a repeating job compares its columns. In Rust, a repeating timer copies its row once more.
