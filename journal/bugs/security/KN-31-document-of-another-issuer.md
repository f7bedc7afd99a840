# KN-31. Keys were taken from a discovery document that named another issuer

**Found by** reading the code against OpenID Connect Discovery.

**Cause.** The mismatch was only logged, so that a missing slash would be easy to explain.

**Fix.** Such a document gives no key. The log has both names, and `--issuer-keys` serves an issuer whose document is wrong.

**Test.** `sign_in::no_key_is_taken_from_the_document_of_another_issuer_and_the_log_says_why`. It takes over the second half of a test that expected such keys to work.
