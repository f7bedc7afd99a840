# R6. Once the directory had gone back, gateways kept the old listing

**How it showed.** A node that had had a longer log of the directory went on listing the old worlds, and accepted a token that was revoked afterwards.

**Cause.** `Listing::update` refused a lower position, and only the replicator's listing was emptied at a fresh start.

**Fix.** Listings are ordered by the era that [`begin_era`](R5-a-new-world-got-anothers-rows.md) records, and then by position, in the gateways, the metrics and the replicator
alike. The special emptying is gone. Connections whose grant is not in the new listing close, as after any revocation.

**Test.** `a_listing_of_a_later_era_replaces_one_that_had_come_further`, in `actor/src/listing.rs`. In R5's cluster test, node d must get past its longer listing.

**Cost.** None.

**The original case, run again.** Both scripts are now refused while d, e and f are out of reach, so they accept the loss once those are back, and one also after `node lost`. No node took the token.
