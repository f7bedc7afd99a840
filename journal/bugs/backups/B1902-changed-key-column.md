# B1902. After a release changed a key's column, an older export brought deleted rows back

**Found by.** The outside test of clients and connectors.

**How it showed.** A spent item returned once `id` had been widened, renamed or moved.

**The cause.** The key no longer matched its stamp, so the line passed for a copy with a new key.

**The fix.** From revision 7 such a line adds a row only if the table is as it was exported. Describing the key in the stamp was rejected, since exports that exist lack that.

**The test.** `a_stamp_of_another_key_adds_a_row_only_while_none_can_have_been_deleted`, in `cluster/inputs.rs`.

**What it cost.** In a table that has changed, a copied line needs its stamp cleared. Such an import hashes the table once.
