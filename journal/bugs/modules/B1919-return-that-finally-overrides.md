# B1919. Closures shared a variable after `finally` overrode a `return`

**Found by** the second outside test of clients.

**How it showed.** Three turns of a loop each captured their own `const`, and all saw the last.

**Cause.** QuickJS closes no scopes for a `return`, since the function usually ends.

**Fix.** The edit `returning` closes them before a `finally` runs, as `break` does.

**Test.** The case `returnThatFinallyOverrides`, which is compared with Node.

**Cost.** None.
