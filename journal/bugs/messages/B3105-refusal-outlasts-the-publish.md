# B3105. A remembered refusal said that a reducer which existed did not

**Open** in part. **Found by** the outside test of keys, messages and matches. It came from the fix to [KN-20](KN-20-refused-import-runs.md).

**How it showed.** A backend called a reducer before its module was published. Its retry after the publish was still told that there was no such reducer.

**Cause.** A receipt gives its first answer word for word.

**Fix.** The answer now adds that it is the key's first, and that a new key is needed. The refusal itself stands, which is KN-20's price. That fix was kept because it replaces a false answer with a true refusal.

**An attempt that failed.** [The patch](B3105-later-attempts-run.patch) lifts the bar for a call that fits, since its gateway has packed it after the module changed. The finder's script then got 200 for both kinds of key. But the patch's own test, on real nodes, delivers a first attempt after its retry's 404 and the publish, as a proxy that held it would. The refused call ran, which is KN-20.

**Why no finer rule will do.** A node can tell when it read an attempt, and not when it was sent. In one run the backend retries after the publish. In another it has taken the 404 for final, and its first attempt comes out of a proxy's queue or a healed link. The node reads the same bytes at the same moment in both. Stamping an attempt as it is read, or noticing that the node was frozen, would bar only those that were held inside a node. RUN-7 needs a refusal in the second run, and RUN-8 promises the first outcome in both. Only the client can say that an attempt is new, and a new key says so.

**Test.** `retries::a_call_that_did_not_fit_the_module_does_not_run_once_it_would`.

**Cost.** None.
