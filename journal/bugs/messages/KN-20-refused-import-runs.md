# KN-20. A keyed import was refused, and an earlier attempt then ran

**Open.** The check of the promises at revision 6 found it. An attempt had timed out in a paused node. The retry got 400, since an upgrade had taken its columns. Another upgrade brought them back, and the first attempt ran 1.1 s later.

A request that does not fit the module leaves no receipt (`Packing::Unfit` in `world/src/inputs/sent.rs`), so that it can be repeated after a publish. Nothing therefore bars an earlier attempt. A receipt for that refusal would, but it would also break those repeats. No fix has been tried.

`late_retries::an_earlier_attempt_does_not_run_once_its_retry_has_been_refused` shows it.
