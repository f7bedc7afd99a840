# B1601. A C# query sent C#'s spelling of a variant

**Found by.** The search for cousins of the last round's faults.

**How it showed.** `_1v1` was sent as `Item_1v1`, and refused.

**The cause.** The query asked the enum's value for its name.

**The fix.** Bindings give a renamed variant an attribute with the world's name.

**The test.** `a_csharp_query_names_a_variant_as_its_world_does`, in `cluster/inputs.rs`.

**What it cost.** None.
