# B1209. A player named Sumi made a plain export impossible to import

**Found by.** The outside test of a studio's daily work.

**How it showed.** With the id 3, her row was taken for totals.

**The cause.** Any text that began as a label does was one.

**The fix.** A label is a whole word, and an export [says that its rows are data](KN-19-totals-without-a-label.md). So no export is refused, and the message names the option for a file of one's own. Making the check a note was rejected, since real totals would then be stored.

**The test.** `a_name_that_begins_as_a_label_does_is_data`, in `cli/src/tables/reader.rs`.

**What it cost.** None.
