# S5. Bodies were counted as they arrived, and not as they were parsed

**How it showed.** Sixteen guests' bodies of nested lists took a node past 2.5 GB in a second. A revoked token did the same with a step of a restore.

**The cause.** Arguments and imports became a tree of JSON, many tens of times their size, and a step was decoded, before the token was checked against the directory.

**The fix.** A request carries its text. The gateway packs it as it reads it, by its type, and stops at the first thing that does not fit (`json/read.rs`). Trees of
JSON go through the same reader. An issued token is checked against the directory (`RequestKind::Permit`) before a body of over 16 KiB, or any step of a restore, is read.
What packing makes of a small body counts in the gateway's room for large requests.

**The test.** `arguments_are_never_built_into_a_tree` in `tenants/guests.rs`, and `its_body_is_not_looked_at` in `security/revoking.rs`.

**What it cost.** One more round with the directory for such a request. A refusal says "a list" or "an object" where it quoted the start of one.
