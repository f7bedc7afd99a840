# B8101. A view that had just been loaded was dated long before the changes that it showed

**Found by** the outside tests of histories and of clients (B8405) at 2f4e801e.

**How it showed.** A player with `timestamps` waited five seconds while another moved, and then subscribed. `clock.updatedAt` was about seven seconds before the move.

**Cause.** The gateway dated a load by the last batch that it had heard of, and it hears only of batches that concern it. What a view was sent as it changed lanes had no time at all.

**Fix.** A position and the world's time there are one type, `Dated`, from the executor to the outbox. Nothing can add changes or a load to an outbox without one, and the gateway keeps no time for its lanes.

**Cost.** None that was measured. The same two words are stored for each change that is copied.

**Test.** The simulator now checks each update's time against the log, for the third of its clients that ask for times. With a load left undated, 20 of 60 seeds failed.
