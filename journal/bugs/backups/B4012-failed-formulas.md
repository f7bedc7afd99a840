# B4012. Some failed formulas were imported as text

**Found by** the outside check of clients and files at b27bd50b. 495c5681 has it too.

**How it showed.** `Err:502`, `#SPILL!` and `#WERT!` were stored in a text column without a word.

**Cause.** The list of errors had only Excel's oldest seven, in English.

**Fix.** It now has the newer ones, the German ones, and LibreOffice's numbered ones. An export marks the same texts. Refusing all text of the form `#WORD!` was not chosen, since players write that too.

**Other languages (K8-5).** Their errors were still stored as text. Now that an export marks all text, an unmarked cell of that form is refused: `#`, capitals, and a closing `!` or `?` or a slash, as in `#¡VALOR!` and `#Н/Д`. A player's `#WIN!` in a typed file needs an apostrophe.

That first refused such text in an earlier release's export too, where no apostrophe is removed from it, so following the advice stored one (B9906, from the outside check of the fixes). Those rows are now read as before. Errors with no such sign, as `#YOK`, are still taken as text.

**Test.** `text_that_a_spreadsheet_has_spoiled_is_refused` in `cli/src/tables/reader.rs`. It was seen to fail.

**Cost.** An earlier export in which a cell is exactly such an error now needs an apostrophe there, as the message says.
