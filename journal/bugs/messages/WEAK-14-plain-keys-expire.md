# WEAK-14. A retry with a plain key runs again once its receipt has gone

**Open.** The guarantees list it as a limit. A key with no date cannot be told from a new one once its receipt is dropped, and receipts cannot be kept without bound. [Keys with dates](../../decisions/late-retries.md) are refused instead. Refusing plain keys would break programs that follow the manual. No fix has been tried.

`late_retries::a_plain_key_runs_once_however_late_it_is_retried` shows it.
