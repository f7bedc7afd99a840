# Writing less often when the network is full

*This describes [work that was never released](unlanded-work.md), which called itself 0.2.0. Only its fixes are in the product.* *[A later design](full-nodes.md) took its place.*

## The problem

[On separate machines](../runs/launch-night-on-separate-machines.md), 60,000 players could not enter, with half of the nodes' cores idle. Each machine's network carried about 65,000 packets a second each way. Rented machines often have such a limit.

A node with 5,000 players wanted about 83,000 writes a second for watchers, 10,000 for replies and up to 14,000 for its peers. The gap between watchers' writes was set by what processors can bear, and nothing measured the network.
Everything then queued together, clients took nodes for dead, and their moves added packets. The missing rule was that of any full stage: watchers get fewer and fuller updates, and the rest stays prompt.

## The options

| Option | Verdict |
|---|---|
| A flag for the packets that a machine may send | Not built. An operator would learn the number on launch night |
| Holding a write until the client has acknowledged the last | Not built. It slows distant players on an idle network |
| Sampling sockets for retransmissions | Not built. It cannot tell players' own bad links from ours, and the simulator has no such thing |
| The round trips of pings between peers | **Built.** They cross the same queue, are already timed, and need no new message |

A link has a queue if each of its pings was over 35 ms later than its quickest for 100 ms. While most links have one, the gap grows by a quarter in each round, from 8 to 100 µs. It then shrinks ever faster, by half in 8 s. No change waits over 500 ms, and the node invites no players meanwhile.

## What it gained

Without it, none of ten generators got its players in. With it, 19 of 20 did in one run, and none in another, on machines from which more was stolen. The second build had other changes, and twice the generators, so **its gain by itself is not measured.**
In a model of a network that carries a quarter of the writes, it uses over 60% of that and has a queue in under a tenth of the rounds.

Those runs allowed 25 ms. Nodes ping together, so a healthy round trip already takes 20, and the allowance was raised afterwards. A node's only link now needs a second of proof, since after a failover one busy peer was a majority.

## What is left

- Watchers whose changes come over 80 ms apart skip the gap, unless other writes have raised the delay.
- A queue that takes every link down reads as none.
- A false alarm of a second delays 5,000 watchers by about 240 ms, and takes 13 s to fade. Watchers' waits in a busy failover were not measured with it.
- It does nothing about the packets of clients that keep moving.
