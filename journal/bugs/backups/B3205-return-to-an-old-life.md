# B3205. Going back to the end of an old life doubled a message

**Found by** the outside check of the second fixes to restores.

**How it showed.** Two worlds were restored together to before a payment. Then the receiver alone was restored from its old life, and had a coin that the sender had not paid.

**Cause.** Its archives were complete, so its peers were not asked where they had left their own histories.

**Fix.** They are asked whenever the name has had a later life.

**Test.** `lone_restores::an_earlier_life_does_not_bring_back_a_message_that_its_peer_has_undone`.

**Cost.** Such a restore asks every world.
