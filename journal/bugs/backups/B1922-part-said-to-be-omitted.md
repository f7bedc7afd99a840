# B1922. Each part of an import was said to have run under an earlier module

**Found by.** The outside test of clients and connectors, and as B1805 the test of the core.

**How it showed.** Its answer had `omitted`.

**The cause.** An empty result was read as counts.

**The fix.** It is shown as nothing.

**The test.** `a_part_of_an_import_omits_nothing_from_its_answer`, in `cluster/inputs.rs`.

**What it cost.** None.
