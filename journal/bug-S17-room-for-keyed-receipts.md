# S17. The room for keyed receipts was larger than the machine

**How it showed.** 64 guests called a reducer with a large result over HTTP, and took each node to 2.5 GB in 40 s.

**Cause.** The room was twice the quota, up to 4 GiB on each copy of each world, and all of it was open to guests, whose identities are free. Each issued
token had half a room more, and a receipt's entry in the index of expiries was not counted.

**Fix.** From revision 5 the room is a sixteenth of the quota, within the same bounds, so an operator who sizes quotas by the machine has sized it too.
Guests together have half of it, and at most 256 MiB. Tokens together have one room. A receipt weighs 64 bytes more than its row.

**Tests.** The last two in `world/tests/scenarios/hoarding.rs`.

**Cost.** With small results, a world's guests can keep up about 2,500 HTTP calls a second, and its accounts 20,000 under the default quota. WebSockets are not affected.

**Still open.** Guests who fill their room have other guests refused until receipts expire. A world sees no addresses, so to it the next hoarder is just
like a newcomer. The gateway would have to charge the size of results to the address that asked for them.
That has not been tried, and would narrow this without closing it. A receipt cannot be given up early, as an unread answer can ([S6](bug-S6-unread-views.md)), so a few dozen addresses would still fill the room.
Each node would count alone and forget at a restart, and sessions would need a count of their own.
