# B9972. Ctrl-C ended a script that was running in the background

**Found by** the outside check of the fixes to the clients, before they were released. The fix of [B6002](B6002-commands-hide-their-doubt.md) caused it.

**How it showed.** `reprise sql < file &` ran 5 of 200 statements.

**Cause.** The command listened for SIGINT even if it had been started with that ignored.

**Fix.** An ignored signal is left alone.

**Test.** `a_script_goes_on_ignoring_a_signal_and_names_the_statement_at_which_another_ends_it`.

**Cost.** None.
