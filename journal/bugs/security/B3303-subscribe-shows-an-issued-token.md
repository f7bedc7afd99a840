# B3303. `reprise subscribe` shows a confined reader an issued token that writes

**Open.** Found by the outside check of the changes to access.

**How it shows.** With only a voter in `--url`, `reprise subscribe` moves to a confined reader during a rolling restart, and signs in with its issued token. That token may write to every world. KN-24 lists this as left over, but security.md says that `reprise` shows a reader only a token that is good nowhere else, and tells operators to use issued tokens.

**Cause.** `DirectorySnapshot::may_send` keeps only `Identity::OWNER` from readers, and `cli/src/subscribe.rs` asks for no reader's token.

**Test.** In `tests/known-bugs/access-1`, `b3303_subscribe_shows_an_issued_token.py` showed it, as did one earlier run. With `control`, the command has the owner's token, which is not sent. 495c5681 has it too.
