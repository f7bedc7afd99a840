# B9912. The second job that one call sweeps loses what its visits wrote to its row

**Found by** the outside check of the last fixes after 2f4e801e. [B9933](B9933-slices-lose-a-jobs-writes.md)'s fix caused it, and 2f4e801e passes.

**How it showed.** A repeating job's reducer takes a slice of another job in the same table, and then its own. Nine visits each add one to the job's row, which then says none. In the other order, the other job loses its count.

**The promise.** A committed transaction keeps its writes.

**Cause, as read.** Each slice replaces the row that the next is compared with (`firing`, in `sdk/typescript-module/src/jobs.ts`), which is kept by table and not by key. A column in which the two jobs differ then passes for the reducer's own change, and overwrites the stored one.
`sdk/module/src/sweep.rs` does the same, and was not run.

**Fix.** In both SDKs, only the row that fired is compared with what fired. Another job is compared with its own stored row.

**Cost.** A repeating job's key is compared in each slice.

**Test.** `two repeating jobs that one call sweeps…`, in the TypeScript SDK's `jobs.test.ts`. Rust's half has no test of its own, and no outside check has tried this fix.
