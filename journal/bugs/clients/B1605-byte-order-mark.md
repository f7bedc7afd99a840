# B1605. Secrets and PEM files with a byte order mark were refused

**Found by.** The search for cousins of the last round's faults.

**How it showed.** The errors named other causes.

**The cause.** Their readers did not skip it.

**The fix.** Each kind has one reader, which does.

**The test.** `a_node_reads_secrets_and_certificates_that_begin_with_a_byte_order_mark`, in `cluster/inputs.rs`.

**What it cost.** None.
