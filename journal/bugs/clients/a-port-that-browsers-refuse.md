# A local cluster could be given a port that browsers refuse

**Found by** reading, in [the hunt for tests that fail by chance](../../runs/tests-that-failed-by-chance.md).

**How it showed.** It had not. Node's `fetch` answers `bad port` for 10080, as the standard for browsers requires.

**Cause.** `cluster up` took ports in turn from 10,000, so a machine's 41st node served its clients on 10080.

**Fix.** They begin at 10,100.

**Test.** `no_port_is_one_that_browsers_refuse_or_that_linux_hands_out`.

**Cost.** None.
