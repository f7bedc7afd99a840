# B507. After a publish dropped one table, every other `useRows` stayed empty

**Found by** the outside test of clients and views.

**How it showed.** The other hooks kept the error about that table for good. A hook also kept its error if a lost query came back with no rows (B1918).

**Cause.** A client forgets its queries when it loses its view, and the hooks never asked again. They cleared an error only when a row changed.

**Fix.** Each store subscribes again when the view is lost for good, so only the query at fault keeps an error. One with a passing error asks again after a reload.

**Test.** The last two in `sdk/typescript/tests/hooks.test.js`.

**Cost.** None.
