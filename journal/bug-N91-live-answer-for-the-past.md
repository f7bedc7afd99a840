# N91. `sql` and `export` gave the live world when another was asked for

**How it showed.** `reprise sql QUERY --life LIFE` printed the live world's rows and exited with 0.

**Cause.** Without `--at`, it and `export` took the flags that name a past, and did not look at them.

**Fix.** `--life`, `--data` and `--unchecked` need `--at`. `--archive` does not, since it may come from the environment.

**Test.** `poisoned_past::the_live_world_does_not_answer_when_its_past_was_meant`.

**Cost.** None.
