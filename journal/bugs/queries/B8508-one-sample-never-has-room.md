# B8508. If a client's samples came to over 4 MiB in a round, the same queries were left out every time

**Found by** the outside test of queries at 2f4e801e.

**How it showed.** A prompt reader watched eight results of 700 kB, every second. In 30 s five got 30 samples each, and three got none.

**Cause.** A round's samples share an outbox, those that did not fit were dropped, and the next round had the same order.

**Fix.** Within a round, the series that have been missed most go first. Rounds may also come one after another in a fixed order, so the query that has waited longest may overfill the outbox by its one sample. Each of the eight now gets 15 or 30.

Two faults beside it went too. A sample was written like an answer, past the pong of a reader who was behind, so samples piled up in the socket and took the view's changes along unmerged.
It now waits as changes do, and an outbox has at most one of each query. Samples also have room of their own, and so keep out no answer to a one-off query.

**Other ways.** Keeping a missed sample could take 1 MiB for each of 1,024 queries. Running it again at once would let slow readers raise the rate of a shared series.

**Cost.** A slow reader's outbox may hold 5 MiB of samples, which count towards the node's pool of unsent data.

**Tests.** `every_query_gets_a_turn_though_their_samples_always_come_in_one_order` and `a_slow_readers_outbox_has_one_sample_of_each_query_and_room_for_an_answer`, in `gateway/src/samples/delivery.rs`.
