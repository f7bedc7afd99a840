# B5701. A node that had been away gave the nonce of a deleted namesake

**Fixed.** **Found by** an outside test of f116f0ee, once.

**How it showed.** A world was deleted and published again while one node was down. Just after its reboot, that node's status gave the old world's nonce.
A deletion with that nonce got 404 however often it was sent, which reads as "already gone".

**Cause.** A status is answered by any copy, even one that is cut off, and looked its name up in a directory that no one had confirmed.
The console's history chose its archive in the same way. Every other answer with a nonce already followed a sync.

**Fix.** A status without a nonce first syncs with the directory. If that is out of reach, it syncs with the world, whose voters answer only while it has not ended.
With neither, `nonce` is null, and the copy's own is in `unconfirmed_nonce`. A history takes only a confirmed nonce. An export falls back on the unconfirmed one,
since its query is then either local, or refused.

Refusing such a status was no option, since monitors and `reprise rewind` need it most when nothing else answers.

**Test.** `names::a_node_that_was_away_does_not_give_a_deleted_namesakes_nonce`, which was seen to fail without the fix.

**Cost.** One round trip to the directory's primary for each status, shared with any that are asked at the same time. A node whose directory hangs answers half a second later (reasoned).
