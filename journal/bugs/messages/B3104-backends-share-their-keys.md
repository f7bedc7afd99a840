# B3104. Two backends could not both use an order's UUIDv7 as their key

**Found by** the outside test of keys, messages and matches. It came from the fix to [B2007](B2007-key-runs-twice-under-a-new-token.md).

**How it showed.** A shop called under an order's id. A mailer's call of another reducer under that id got 409. A third backend made the shop's very call, and got the shop's outcome.

**Cause.** A UUIDv7's receipt answered every administrator, whatever they asked.

**Fix.** That rule is undone. A receipt answers only tokens of the same name. From revision 8 the third backend gets 409, and the mailer's call still runs ([the decision](../../decisions/keys-in-doubt.md)).

**Other ways.** Letting it answer only the same request cured the mailer's case, and not the third backend's. The same test also found that such a key ran twice once the first token's receipt had gone for lack of room (B3108), since horizons were not shared. That is now B2007's case of another name.

**Test.** `late_retries::a_receipt_answers_a_token_of_the_same_name_and_no_one_else`.

**Cost.** A rotation must keep a token's name.
