# Where the time goes in a launch night of 250,000 players

## The question

**At full size, what is full first, and who is last?** One machine holds about 6,000 players of the night, on six nodes. It cannot show what 20,000 worlds do to the directory, what the largest worlds do to their three machines, or what a network of separate machines does to a zone's loss.

The machines at hand carry about 65,000 packets a second each way, whatever their cores. A player needs about 20, so 250,000 need 77 nodes with every link full, and 115 with a zone lost. The smallest cluster that can answer is therefore 120 small nodes, and about as many machines for the players.
