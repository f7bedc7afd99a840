# S9. A revoked token read a world's history from a node that had not heard

**How it showed.** A node was down for a revocation, and came back cut off. It refused the token a query, and gave it history from the shared archive.

**The cause.** History is made without a gateway, and was authorized by the listing that the metrics keep.

**The fix.** It first asks a gateway for a permit, which brings the directory up to date. A status and the metrics remain the two documented exceptions.

**The test.** `a_node_that_has_not_heard_shows_no_history` in `security/revoking.rs`.

**What it cost.** An issued token cannot read history while the directory is down. The owner still can.
