# C4. One `f64` in ten changed on its way through JSON

**How it showed.** 967.9557019695433 was stored as 967.9557019695432 by an HTTP call or an import, and `sql` and `export` showed
stored values wrongly (also D14).

**Cause.** `serde_json` was built without `float_roundtrip`, so its parser could be off in the last bit. An `f32` was also rounded
twice, by way of an `f64`, which changed 7.038531e-26.

**Fix.** The feature is on, and an `f32` is read from its digits.

**Test.** `conformance::values::floats_go_through_calls_queries_exports_and_imports_bit_for_bit`.

**Cost.** Floats in JSON are parsed more slowly; we did not measure it. A node parses before it logs, so no replay changes.
