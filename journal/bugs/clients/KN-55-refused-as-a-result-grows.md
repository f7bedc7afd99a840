# KN-55. Calls were refused if their connection broke as a result type grew

**Found by** reading, while [types were made to grow](../../decisions/growing-types.md).

**How it showed.** A client came back with a call in doubt, to a world whose reducer now returned a wider type. It withdrew the call, which was refused if it had not run.

**Cause.** The call might have run under either form, and a reply does not say which. A new connection could send only the new form.

**Fix.** The world already translates a call that is signed with a former signature, and gives its result in that form. Only gateways could sign. Now a client repeats such a call as it was packed, and signs it itself,
so every attempt gives the same form. The world checks the signature and the arguments, as it always did. An earlier node refuses the name, and the client then withdraws the call as before.

**Other ways.** A reply that names its type would have changed the protocol and the receipts. Telling the form by the reply's position fails if an earlier attempt arrives late.

**Test.** `a_call_in_doubt_is_repeated_in_its_own_form_if_its_result_has_grown`, which failed for each of the three clients, and `a_new_connection_may_name_the_form_that_its_call_was_packed_for`, both in the conformance suite.

**Cost.** A call with a false signature is refused by the world, and not by the gateway, so it takes a place in the log as any failing call does.
