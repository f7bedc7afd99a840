# B3105. A remembered refusal said that a reducer which existed did not

**Open** in part. **Found by** the outside test of keys, messages and matches. It came from the fix to [KN-20](KN-20-refused-import-runs.md).

**How it showed.** A backend called a reducer before its module was published. Its retry after the publish was still told that there was no such reducer.

**Cause.** A receipt gives its first answer word for word.

**Fix.** The answer now adds that it is the key's first, and that a new key is needed. The refusal itself stands, which is KN-20's price. That fix was kept because it replaces a false answer with a true refusal.

**Test.** `retries::a_call_that_did_not_fit_the_module_does_not_run_once_it_would`.

**Cost.** None.
