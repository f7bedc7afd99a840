# B3407. Floats with an exponent came back from a spreadsheet with three digits

**Found by** the outside check of the operator's tools at 38b04800.

**How it showed.** LibreOffice, with "detect special numbers" on, opened and saved an export. The import turned `1.255e-6` into `1.26e-6` without a word, even with `--rounded restore`.

**Cause.** A cell that arrives with an exponent gets the format `0.00E+00`, and is saved as shown. [B1203's fix](B1203-spreadsheet-rounds-ids.md) took five digits for the fewest, marked no short float, and ignored `f32`.

**Fix.** A float that is written with an exponent is long from its fourth digit, so it is marked or copied, and a rounding to three digits is asked about. That covers the rule of 20 decimals, which has gone.
An `f32` is judged by what its column would store, so a rounding that changes nothing raises no question. Writing no exponents was not chosen: `1e300` would take 301 digits, and a spreadsheet brings the exponent back.

**Tests.** `floats_with_an_exponent_outlast_being_saved_with_three_digits` and the next, in `cli/src/tables/round_trips.rs`. Both were seen to fail with their rules taken out.

**Cost.** More apostrophes and copies. A designer who rounds such a float to three digits in a plain export is asked whether that was meant. Excel was not tried.
