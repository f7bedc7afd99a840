# KN-8. Messages that never ran ended as `Unknown` when their receiver was deleted

**Found by** the design of routes, which listed it as a limit.

**How it showed.** Whatever waited for a deleted world, or was on its way there, ended as `Unknown`. The sender could not give the items back.

**Cause.** Only the receiver's inboxes said what had run, and they went with it.

**Fix.** A world's end now waits until a second copy has borne out its inboxes. From revision 7 its primary hands a digest of them to the directory, in the call that deletes it. A sender reads that, and settles each message as delivered or refused. The digest has hashes of streams and no reducer's words, since every node can read it.

**Still open:** a rewound receiver, a forced deletion whose primary has no current state, and a deletion that is finished during a replay leave no digest. Their senders still hear `Unknown`, as `messages::a_crate_that_waited_for_a_rewound_world_comes_back` shows.

**Other ways.** With 4,096 rows, the test that deleted worlds do not pile up in memory failed, so it keeps 1,024. That still gave 472 bytes a world against a bound of 460, and 512 rows gave 480, so the rows were not the cause. Most of it is keyed receipts. The new call is safe to repeat, and now leaves none, which gave 365.

The new table would have stopped a rolling restart: a snapshot has the directory's schema, and 495c5681 refuses one that is longer than its own. Before revision 7 a snapshot now has only the old tables and rules, at the price of a copy of the directory. The first version of that checked the snapshot against the hash of the longer schema, and failed 4 seeds of 300.

**Test.** The scenario `receiver_is_deleted_under_a_stream_of_crates`, in which 52 of 60 crates were left without the fix, and two tests of final receipts in the world's `messages`.

**Cost.** The directory keeps up to 1,024 rows of up to 4 KiB.
