# B1906. A job that swept an index's range paid the wrong players

**Found by** the second outside test of clients.

**How it showed.** `sweep` over `purses.by.guild.equal(2)` paid a purse of guild 1.

**Cause.** A cursor is a primary key, and took the place of the range's bound whatever the index.

**Fix.** `sweep` throws unless it is given a whole table, as its types say. Rust cannot be given a range.

**Test.** The last of `jobs.test.ts` in the TypeScript SDK.

**Cost.** None.
