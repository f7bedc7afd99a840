# B4005. A spreadsheet rewrote text that names a weekday as a date

**Open** in part. **Found by** the outside check of clients at b27bd50b. 495c5681 has it too.

**How it showed.** With "detect special numbers" on, LibreOffice saved `Mon Jan 5` as `01/05/27`, and the import stored that.

**Cause.** The export's list of the words that a date may have had months and units, and no weekdays.

**Fix.** It has the weekdays, in English and German like the months. The outside check of this fix found four German short forms missing, such as `Mrz` (B4403), and they were added.

**Still open.** A spreadsheet that is set to another language converts `3 mars` or `5 ene`. A list cannot cover them all. Marking all text that has a digit would, but puts an apostrophe before every `sword2`. That was not built.

**Tests.** In `cli/src/tables/round_trips.rs`, `only_what_a_spreadsheet_would_convert_is_marked` fails without the fix. `so_is_a_date_in_a_third_language` is expected to fail.

**Cost.** Text such as `sun 3` gets an apostrophe in CSV.
