# F2. The story of time travel ended with a "mended" world that still had the bug

**How it showed.** Done in the page's order, the theft worked again in `mended`.

**Cause.** A restore rightly brings back the module of its moment. Neither the story nor the command said so.

**Fix.** Both tellings of the story publish the fix to `mended`, and `restore` and `fork` say which module the new world runs.

**Test.** The story in `time_travel.rs` checks what `restore` says.

**Cost.** One more line of output. `--json` is as it was.
