# B911. An expired JWT went on reading by PostgreSQL's protocol

**Found by.** The outside test of access.

**How it showed.** HTTP answered 401, and an open connection got new rows.

**The cause.** The connection kept the twelve-hour pass in place of the JWT.

**The fix.** It keeps the JWT, and has it judged for each request.

**The test.** `a_jwt_that_is_no_longer_good_stops_reading_by_postgres_protocol_too`, in `cluster/security/sign_in.rs`.

**What it cost.** A signature is checked for each such request.
