# Nights of 30,000, with the waits in each queue

## The question

**Which queue does a call wait in, and which changes shorten the night's waits?** One machine holds a fifth of these players. Its round trips take microseconds, it loses no unflushed write, and it does not show the 4 to 7 s at a zone's loss. Twelve nodes are the fewest that hold 30,000 players with a zone away.
