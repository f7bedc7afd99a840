# B2105. A paused voter's peers make its machine look silent

**Open.** The outside test of the fixes to seats found it.

Each peer dials a paused node about once a second, and the closed connections stay in its queue. Once that is full, knocks time out, and the seat goes early: after 53 s where `somaxconn` is 128, and after 342 s with 4,096 and eight read nodes. Three nodes at 4,096 keep it for the ten minutes.

No fix has been built. Dialling more seldom, or keeping a dial that is connected and unanswered, would also slow the return from a cut, and needs measuring.
