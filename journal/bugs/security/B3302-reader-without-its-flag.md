# B3302. A reader that restarts without its flag refuses commands, and stops `recover`

**Open.** Found by the outside check of the changes to access.

**How it shows.** A reader that is not confined needs `--reader` or `--every-world` only to join. After a restart without the flag it serves, but refuses the token that commands now show it. `status` prints "this cluster did not issue that token", and `node accept-clocks` gets no answer. `recover --accept-loss` stops with "no answer from r" and suggests `node lost`, though r is running and has the newest writes.

**Cause.** `Node::config` in `cli/src/node/mod.rs` sets `SignIn::reader` from the flags, while `reader_tokens` goes by the listed duty. `recover::survey` also drops each refusal's reason.

**Test.** In `tests/known-bugs/access-1`, `b3302_reader_without_its_flag.py` showed it in 2 of 2 runs. With `control`, the flag stays and `recover` succeeds. 495c5681 does not have it.
