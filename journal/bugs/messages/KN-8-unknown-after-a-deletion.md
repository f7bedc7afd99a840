# KN-8. Messages that never ran ended as `Unknown` when their receiver was deleted

**Found by** the design of routes, which listed it as a limit.

**How it showed.** Whatever waited for a deleted world, or was on its way there, ended as `Unknown`. The sender could not give the items back.

**Cause.** Only the receiver's inboxes said what had run, and they went with it.

**Fix.** A world's end now waits until a second copy has borne out its inboxes. From revision 7 its primary hands a digest of them to the directory, in the call that deletes it. A sender reads that, and settles each message as delivered or refused. The digest has hashes of streams and no reducer's words, since every node can read it.

Five ways to end left no digest at first, and each needed its own mend.

| The receiver | Now |
|---|---|
| Is rewound | The command works out the digest from the state that it has replayed, and sends it with the deletion. With `--accept-loss` and a real risk it sends none, since a message that is undone may have had effects in a third world |
| Is deleted by force while it is busy | The end waits up to an eighth of a request's time for the log to be run and attested |
| Restarts between its end and its deletion | The deletion waits up to 30 s for the replay |
| Is deleted by force while its archive is down | The primary's word that it is unarchived carries the digest too |
| Has no primary | No one can know what it took, so the sender must know what never left. It binds messages only within 250 ms of hearing from the receiver's primary, and a quiet channel first sends an empty parcel, which that answers. Unbound messages are refused |

Counting the attempts in the sender's memory was considered in place of the greeting. A failover loses the count, and a deposed primary's verdict could be logged after its successor had sent the message.

**What has no fix.** A message that has left as its receiver loses two disks ends as `Unknown`. In one run those two disks committed it, and in another they never saw it. Every surviving disk is the same in both, and `Refused` is false in the first. The same outcome goes to those that were bound with it, within a route's half second. `messages::a_crate_that_was_on_its_way_as_its_receiver_lost_its_disks_comes_back` shows that.

**Many senders.** A digest had 4 KiB at first, which held about 200 senders. It may now fill a call's arguments, 511 KiB, and a stream's hash has 8 bytes in place of 12. That holds all 32,768 inboxes that a world keeps, with up to two million messages each. A rewind's digest no longer fits in a URL, and is the request's body. Digests of over 4 KiB share 16 MiB in the directory, and their bytes push out only each other.

**Many deletions.** The directory kept 1,024 digests however small they were, so a sender that was down for that many deletions missed its own. A second reader saw that this was a choice. Blank, small and large digests now have a room each. The small ones' holds 1,024 of 4 KiB as before, or some 25,000 of 40 bytes. Adding up their bytes would read them all at each deletion, so a row's number is now the sum of the weights before it, and the oldest go while the range of numbers is too wide. That also replaced the two searches for a victim.

**Still open.** A sender whose digest has gone hears `Unknown`. That takes 4 MiB of later small digests, 16 MiB of large ones (32 of the largest), or 1,024 later worlds that took no message if its receiver had taken none. Some bound is needed, since a sender may be down for ever and deletions have no end. Keeping a digest until its senders have read it would need the directory to know who has bound a message to the world, which only those senders do. And a run of refusals that its sender has not acknowledged takes about 5 bytes, so some 3,000 senders with 32 runs each still fill a digest.

**Other ways.** With 4,096 rows, the test that deleted worlds do not pile up in memory failed, so it keeps 1,024. That still gave 472 bytes a world against a bound of 460, and 512 rows gave 480, so the rows were not the cause. Most of it is keyed receipts. The new call is safe to repeat, and now leaves none, which gave 365.

The new table would have stopped a rolling restart: a snapshot has the directory's schema, and 495c5681 refuses one that is longer than its own. Before revision 7 a snapshot now has only the old tables and rules, at the price of a copy of the directory. The first version of that checked the snapshot against the hash of the longer schema, and failed 4 seeds of 300.

**Test.** The scenario `receiver_is_deleted_under_a_stream_of_crates`, in which 52 of 60 crates were left without the fix, and two tests of final receipts in the world's `messages`. For the later mends: the scenarios `receiver_without_a_primary_is_deleted`, `busy_receiver_is_deleted_by_force`, `receiver_is_deleted_by_force_while_the_archive_fails` and `ended_receiver_is_replayed`, and `outside_losses::a_message_that_is_poison_comes_back_once_its_receiver_is_rewound`. Without its mend, the scenario of the archive failed 4 seeds of 4. For many senders: `messages::the_final_receipts_have_room_for_every_sender_that_a_world_remembers` and `directory::the_largest_final_receipts_push_out_only_each_other`. For many deletions: `directory::thousands_of_worlds_that_took_a_few_messages_all_keep_their_final_receipts`, and the two tests beside it.

**Cost.** The directory keeps 1,024 blank rows, 4 MiB of small ones and 16 MiB of larger ones. A cluster whose matches take messages now comes to fill those 4 MiB on every node, where it held about 100 KiB (reasoned). The first message on a quiet channel takes one more round trip between nodes, which was not measured.
