# The night of 30,000 players on twelve machines

## The question

**Does play survive a real zone's loss at the peak, with no miss and no wait over 2 s?** [The last such night](launch-night-on-separate-machines.md) had 263,867 misses and a gap of 36 s.
One machine cannot answer: it holds a fifth of these players, its processes lose no unflushed write when they are killed, and its network is never full.

A second question is left from [the nights of 250,000](where-the-time-goes.md): **how many of a node's packets go to players, and how many to peers?**

The night was then run again after each group of changes that it called for, to see **whether they hold on machines whose network is full,** which one machine only imitates.
