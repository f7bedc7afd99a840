# N27. A wrong event, or a wrong write that is overwritten, was never caught

**How it showed.** One copy was made to run one call differently, and the next call overwrote its row. Its watcher was sent a wrong event, and the copy was never doubted.

**Cause.** Copies compared hashes of their states, in which neither leaves anything. Nor does a reply, once it has been acknowledged.

**Fix.** From revision 5 a world keeps a *trace*: a running hash of every write, event and result (`crates/world/src/game/trace.rs`). It is in snapshots, and is a part of
the receipts' hash, so whatever compares that compares this: rounds, proofs of snapshots, `verify` and replays of the past. It follows from the log alone, so it begins at the same
input on every copy. A restore, a fork or a rewind checks only the state's hash, and begins a trace of its own.

That broke restores. If the one copy that could run an input sent a wrong event, the others took its trace on trust, and the archive refused every moment up to its next snapshot, though the rows
were right. Now a replay that wants only a state goes on, if the traces parted before that state and nothing else differs. `history`, `replay` and `bisect` still stop there, since they would tell of what did not happen.

That let a wrong state through. The trace was added to its sum in the same bits as whether the world is paused, its loan and its sessions' offset, so a replay that had one of those wrong passed for one with
another trace, at any revision. Now the trace is multiplied by a large odd number, and only a small multiple of that is excused: `no_flag_or_counter_passes_for_another_trace`, and
`a_state_is_refuted_if_the_copies_were_paused_and_the_replay_is_not`.

**Test.** `divergence::a_copy_whose_only_mistake_was_an_event_is_caught_and_its_watcher_is_told`, and `crates/world/tests/scenarios/traces.rs`. For restores,
`divergence::the_archive_gives_the_rows_after_a_wrong_event_of_the_one_copy_that_could_run_an_input` and `another_trace_refutes_the_moments_in_which_it_began_but_no_later_state`.

**Cost.** Each row that is written, each event and each result is hashed once more: about 50 ns on the 900 of a transfer, by the best of 40 runs on a busy machine. A snapshot's header has up to ten more bytes. A wrong step no longer heals by being overwritten.
So if the third copy is down just then, the world stops until it is back or the wrong one is restarted.

**Checked by a second reader.** The new constant in `another_trace_refutes_the_moments_in_which_it_began_but_no_later_state` is as strict: it is the same 64-bit difference of traces, as it is now hashed.
