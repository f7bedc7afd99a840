# B4403. A German spreadsheet still converted `5. Mrz 2027`

**Found by** the outside check of [B4005's fix](B4005-dates-in-words-are-converted.md).

**How it showed.** LibreOffice in German saved `5. Mrz 2027` as `05.03.27` and `3 vorm.` as `03:00:00`, and the import stored those.

**Cause.** The export's lists lacked `mrz`, `jänner`, `vorm` and `nachm`.

**Fix.** They have them. An import now also refuses such a date, whichever word it came from.

**Test.** `all_text_is_marked_since_a_spreadsheet_converts_words_of_any_language` in `cli/src/tables/round_trips.rs`. It fails without the fix.

**Cost.** A few more apostrophes.
