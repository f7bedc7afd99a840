# B9406. The answer about a match sent an administrator to a confined reader

**Found by** the outside test of tokens at 2f4e801e.

**How it showed.** A backend called `createMatch` with the owner's token, and passed the answer to `connect`. Several of its 20 hellos brought that token to a confined reader.

**Cause.** [KN-24](KN-24-reader-is-shown-the-owners-token.md) had filtered the lists in welcomes and invitations. The function without the filter kept the plain name `urls`, and the answer about a match used it. So did an administrator's `status`.

**Fix.** Both give `urls_for` their caller. The other function is now `urls_for_players`, and only gateways call it, beside a second list for administrators.
A publish used the status's list to count the clients of every node. It now takes them from `copies`.

**The other answers.** A redirect, a forwarded request and a confined reader's own referral name only voters. `nodes`, `copies`, `survey` and the answer to `node lost` list readers as an inventory, and the command and the console show each a token that only it takes.

**Test.** `reader_clients::nor_does_the_answer_about_a_match_or_a_status`.

**Cost.** An earlier `reprise publish` does not count the clients on readers when it warns of those that an upgrade would close.
