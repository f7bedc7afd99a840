# B1111. A message to a match that had expired got `Unknown`, with no loss to explain it

**Open.** **Found by** seed 930008116 of 38b04800, once in 20,000. It has no scenario, and was not tried on real nodes.

**How it showed.** 59 of 60 crates were left. The last was in its sender's table of doubts.

**What is known.** A build that printed the inputs shows that both of the match's senders logged `Gone`, so the directory had no final receipts for it. The other match in that run left some. No deletion was forced.
The crate had not arrived, so the answer was true, but should have been `Refused`.

**A lead, by reading.** A copy that ends takes no receipts if its inboxes are not yet agreed (`are_inboxes_agreed`). Whether the deletion can then go on was not checked.
