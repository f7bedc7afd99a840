# B2007. After a restore or a rotation, a backend's key runs twice

**Open.** The outside test of the operator's tools found it. A backend paid with an issued token. The token was issued again under the same name, and the retry paid a second time.

Receipts belong to an identity, and each issued token has a new one. That number must stay random, or a revoked token would come back to life. A fix would keep an issued token's receipts by its name, which the world does not know today, and would have to find those that were kept by identity too. No fix has been tried.
