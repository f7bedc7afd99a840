# B6002. Most commands did not say that a write may have run

**How it showed.** Against a node that takes a request and never answers, 30 of 31 commands said only "did not answer: it has gone silent (unknown)". Only `call` said what to do.
`reprise sql` had no way to repeat a write safely, so running `UPDATE … SET gold = gold + 50` again could pay twice. Reading found three more:

- A setting whose first attempt was in doubt, and whose second was refused, reported only the refusal.
- A publish that lost sight of its upgrade ended with `unavailable`, which means that nothing ran.
- An import in doubt advised importing the file again, which doubles the rows whose keys a counter gives.

**Cause.** Each command had to remember to explain a doubt, and two did.

**Fix.** A request that writes carries how it can be repeated, and the one place that sends requests adds that to any error that leaves it in doubt (`cli/src/api/doubt.rs`).
A `PUT` or a `DELETE` can simply be run again. So can a publish (UPG-7), and orders about failed timers and messages. `call` and `sql` print their key, and `sql` now takes `--key`. `token issue` and `failover` say what to look at.

**Interruptions.** At first a command that was interrupted while it waited printed nothing, so its key was lost. Now `call` and `sql` print it on SIGINT or SIGTERM, and then end by that signal, so that a script's loop stops too (`cli/src/api/interruption.rs`).
SIGKILL or a closed terminal still loses it. `a_write_that_is_interrupted_prints_its_key` was seen to fail.

**Tests.** In `in_doubt`: `every_command_whose_write_is_in_doubt_…` and the three after it. The same commands were run by hand against a silent node, with the last release's binary and with this one.

**Cost.** Longer messages. No code of an error has changed, but that of the publish, which is now `unknown`.
