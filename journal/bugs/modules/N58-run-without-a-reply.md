# N58. The simulator missed a call that ran without a reply

**How it showed.** In seed 5000053 a game was deleted, and another world took its name. A player was told that a call had failed there, and the check knew of no such run.

**Cause.** The check was wrong. A second history has no model, so its runs were read from the replies that a replay gives. But a call also runs while its session has no
connection, and there is then no reply. Here the player's node stopped with three calls under way, and the last ran after the connection had gone. The player came back, and was rightly given its receipt.

**Fix.** The runs are read from the replay's transcript, which has every transaction.

**Why it is as strict.** A verdict must still have the position and the result of a run of that very call. Every run that had a reply is in the transcript. And those that
had none now count too, so a call that ran unheard may no longer be called refused, or run again.

**Test.** `a_call_that_runs_after_its_socket_has_closed_counts_as_run`, in `crates/sim/src/checks/sequels.rs`.

**Cost.** None.
