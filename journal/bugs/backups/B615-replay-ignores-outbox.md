# B615. `replay --expect-same` passed a module that sent other messages

**Found by** the outside test of the operator's tools.

**How it showed.** A candidate that sent every message elsewhere was called the same.

**Cause.** A transaction's transcript had no messages or HTTP calls.

**Fix.** It has them, and a difference is the verdict `other_requests`.

**Test.** `trading::a_module_that_sends_other_messages_is_not_the_same`, in `crates/past`.

**Cost.** None.
