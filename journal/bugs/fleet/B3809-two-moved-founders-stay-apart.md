# B3809. Two founders that have moved and had new disks never link

**Open.**

**Found by** the outside check of the fixes at aa8f46cd. In 8c3baee4 and 495c5681 the nodes do not even become ready, as in B3501.

**How it showed.** Founders a and b each get a new peer address in their own `--member`, one at a time. Later each gets a new disk, one at a time. All three nodes are ready. When c then stops, a and b take no write, and each may advise `reprise node lost` for the other. In one run of five, on a busy machine, the nodes did not all become ready even with c up. It passes if neither gets a new disk, or only one does.

**Cause, as read.** With its folder, each has lost the knowledge that it moved. Without `peer_address`, `alternatives` offers no address from the directory, so each dials the other's old one from `--member`. It is what is left of B3501.

**Test.** `tests/known-bugs/operator-1/b3809_two_moved_founders_stay_apart.py`.
