# B4005. A spreadsheet rewrote text that names a weekday as a date

**Found by** the outside check of clients at b27bd50b. 495c5681 has it too.

**How it showed.** With "detect special numbers" on, LibreOffice saved `Mon Jan 5` as `01/05/27`, and the import stored that.

**Cause.** The export's list of the words that a date may have had months and units, and no weekdays.

**Fix.** It has the weekdays, in English and German like the months. The outside check of this fix found four German short forms missing, such as `Mrz` ([B4403](B4403-german-short-forms-are-converted.md)), and they were added.

**Other languages** stayed open for a batch: a French spreadsheet converts `3 mars`, and a list cannot cover them all. Marking all text that has a digit would, but puts an apostrophe before every `sword2`, or at least every `Potion 2`.

The answer is at the other end. Whatever the language, LibreOffice saves the date in digits, and an export marks all text of that form. So in a row that was exported, text of three numbers or more with no mark is new, and an import refuses it (`tables/fragile_text.rs`). An apostrophe or `--trust-text` lets it in. A plain export with text that might become a date gets `@marked`, so that its rows are known. Booleans and currencies are saved with their words, so the lists gained those that the trial found.

**Trial.** LibreOffice, detecting special numbers in 20 locales, changed 387 of the dates, times, amounts and booleans that it was given. By a copy of the two rules in a script, an export marks 93 and an import refuses the other 294. It converted no month that touched its digit, such as `3mars`. One French case was also run from export to import.

**What that could not tell.** Excel was not tried, and may save such a date with its month in words, as `03-mars`. A boolean or a currency of yet another language is not marked.

**The last fix** marks all text, so no list is left to be incomplete ([the decision](../../decisions/exports-say-so.md)).

**Tests.** In `cli/src/tables/round_trips.rs`, `all_text_is_marked_since_a_spreadsheet_converts_words_of_any_language` was seen to fail without it. No spreadsheet was run again, since the trial had shown that marked text is left alone.

**Cost.** Every text in CSV has an apostrophe. Typing `1.2.3` into an exported row's text needs one too, or the option.
