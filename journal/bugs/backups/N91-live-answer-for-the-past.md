# N91. `sql` and `export` gave the live world when another was asked for

**How it showed.** `reprise sql QUERY --life LIFE` printed the live world's rows and exited with 0.

**Cause.** Without `--at`, it and `export` took the flags that name a past, and did not look at them.

**Fix.** `--life`, `--data` and `--unchecked` need `--at`. An archive that the environment names does not.

**Test.** `poisoned_past::the_live_world_does_not_answer_when_its_past_was_meant`.

**Cost.** None.

**Second reading.** `--archive` on the command line was still ignored, and `fork --life` forked the live world whatever life it was given. Both are now refused, unless the archive is the environment's or the life is the live world's.
The test is `poisoned_past::the_live_world_does_not_stand_in_for_an_archive_or_another_life`.
