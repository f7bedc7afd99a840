# B1924. An index that was named after the due column was replaced in silence

**Found by** the second outside test of clients.

**How it showed.** `by.due.equal(owner)` found nothing.

**Cause.** The SDK spread its own index of due times over the module's.

**Fix.** Such a table is refused as the script loads, unless its index is the same one.

**Test.** A refused script in `sdk/typescript-module/tests/tests/projects.test.ts`.

**Cost.** None.
