# B9103. An import that is told to send `Reprise-Nonce` is refused again under the same key when it does

**Open.** Found by the outside test of the connectors at 2f4e801e.

**How it showed.** A backend imports over an existing row, with an `Idempotency-Key`, and gets 428. It repeats the request with the right nonce, and gets the same 428, which asks for the header that it has just sent.
It showed in every run, also with `?overwrite=true`. The control has `?replace=true`, and its repeat succeeds, as that of a SQL write does.

**The promise.** The reference for HTTP: 428 means "No; send `Reprise-Nonce`", and "a corrected request may use the same key". It takes plain use, in a world whose name has been used before.

**Cause, as read.** The gateway leaves no receipt for this refusal, since the nonce is not in the digest (`api/src/by_name.rs:141`). Here it is the world that refuses (`world/src/game/edits.rs:143`), and that keeps one (`world/src/inputs/sent.rs:47`).

**A fix to try.** Keep no receipt for `nonce_required` there either.

**Script.** `tests/known-bugs/connectors-6/b9103_import_ignores_its_nonce.py`.
