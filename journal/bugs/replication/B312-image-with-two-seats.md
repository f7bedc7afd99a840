# B312. An image from a time of two seats, beside an empty disk, served without the third node

**Found by** the outside test of the fleet.

**How it showed.** b was imaged while c had no seat. Later c was paused, a was wiped and b was put back. A fresh read lacked a confirmed write.

**Cause.** In the image's configuration a and b were every node, and only a was known to be harmed.

**Fix.** If one of two seats is known to be harmed and the other has only a stand-in, neither stands until every other node in the goal has answered or been declared lost. Its hello raises their floors. The rule only forbids campaigns, so the model, which may always decline to campaign, is unchanged.

**Test.** `losses::an_image_from_a_time_of_two_seats_and_an_empty_disk_wait_for_the_third_node`.

**Cost.** With one machine gone, one wiped and one rebooted, a world now waits for `node lost`. Two *old images* of that time still go unnoticed (WEAK-2).
