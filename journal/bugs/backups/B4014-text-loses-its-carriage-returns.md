# B4014. A spreadsheet changes text with a carriage return, a NUL or over 64 KiB, and the import stores that

**Found by** the outside check of clients at b27bd50b. 495c5681 has it too.

**How it showed.** LibreOffice saved a stamped export with no edit. Text lost its carriage returns and NULs, and a text of 70,000 characters was changed. By way of `.ods`, tabs went too.

**Cause.** An export neither escapes nor copies such text, so the import takes the result for an edit.

**Fix.** An export notes a cell's number of control characters, other than line feeds, and its length if that is over 32,000. The note follows the stamp, or is in `@marked`. An import refuses a cell that has less than its note, and names the cause (`tables/fragile_text.rs`). `--trust-text` takes it anyway. Long bytes were cut in the same way, and are covered.

**Other ways,** not built. A digest would take every edit of such a cell for damage. A copy of long text would be cut as the text is. Escapes would let a carriage return survive, but need a second kind of mark that every other reader must know, and do nothing for length.

**Tests.** `text_that_a_spreadsheet_has_cut_or_stripped_is_refused` in `cli/src/tables/round_trips.rs` fails without the fix. The script that first showed it, with LibreOffice, now ends in the refusal. Excel was not tried.

**Cost.** Such text is protected, but not restored: it must be edited as JSON. An edit that removes a tab or shortens very long text needs the option. A plain export with such text gains `@marked`. A row whose stamp is cleared loses its notes.
