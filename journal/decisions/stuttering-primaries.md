# A primary that stutters

A primary that ran for 10 ms in each 50 never handed over, and everyone's median went from 2 ms to 20. No one pause reached the 160 ms time-out.

A shorter time-out would cause elections on every busy machine. Peers could time the primary's answers, but that measures the network too. Neither was built.
The node times itself: its pings are due every 20 ms, so how late they leave is time that it has lost. That takes no message and no further reading of a clock.

It gives way once it has lost a quarter of each of three seconds in a row, and only if some peer has not. One long pause fills one window, and so does not count.
The load that starves a primary may follow it, so no one gives way for the sake of a node that has stuttered within two minutes. The thresholds are reasoned, and were not tuned.
A node whose replicator gets the processor while its other threads starve is not caught.

A node with a stalled disk now sends its players away over a second, as [failover](failover.md) proposed. Its effect on the worst gap has not been measured.

In a large and busy cluster this rule [caused a storm of elections](strained-nodes.md). It now takes half of the peers to be steady.
