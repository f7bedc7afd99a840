# B408. A secret with a letter beyond ASCII was not blanked in JSON

**Found by** the outside test of messages and calls.

**Cause.** `\u00fc` was read as one byte and not as UTF-8, and no higher escape was read at all.

**Fix.** `serde_json` reads each escape, with surrogate pairs. Up to three layers of JSON, URL and form escapes are removed, in any order. A call with a secret asks for an uncompressed response, whatever the module says. A service that compresses it anyway is not blanked.

**Test.** `so_is_one_with_letters_beyond_ascii_or_that_is_escaped_twice` and `secrets_are_filled_in_on_the_way_out_and_blanked_on_the_way_back`.

**Latin-1.** The outside check of memory and access read that this fix had lost a case: a service that takes a secret's bytes for Latin-1, and quotes them in JSON. That spelling is now blanked too,
and so is the secret written in Latin-1. The test is `so_is_one_that_a_service_reads_or_writes_as_latin_1`. Other encodings are not looked for.
