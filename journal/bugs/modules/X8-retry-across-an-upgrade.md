# X8. After an upgrade a keyed retry got a garbled value, or was told to choose a new key

**How it showed.** A call returned 5. After an upgrade its retry got 9223372036854775813, or 409 `key_reused`, or 404, though it had run (also C11). A keyed import met the same.

**Cause.** A receipt knew its request by the packed bytes. The gateway refused by the present schema before anyone looked for a receipt, and showed the result by the present type.

**Fix.** A call or an import over HTTP is logged as `Action::Sent`, with a hash of its JSON. Its receipt keeps that and the type of the result, so a retry gets the first value.
A keyed request that the schema refuses still goes to the world, which answers from the receipt if there is one. A receipt of the earlier binary is matched as before, and shows no value after an upgrade.

**Test.** `signatures.rs` in the cluster tests (a call, and an import), and `payroll.rs` in the world's scenarios.

**Cost.** About 35 bytes more in a keyed receipt, and up to 1 KiB for the type. A larger type is not kept, and its value is `null` once the reducer has changed. A bad request with a key now takes a log entry.
