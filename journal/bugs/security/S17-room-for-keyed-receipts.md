# S17. The room for keyed receipts was larger than the machine

**How it showed.** 64 guests called a reducer with a large result over HTTP, and took each node to 2.5 GB in 40 s.

**Cause.** The room was twice the quota, up to 4 GiB on each copy of each world, and all of it was open to guests, whose identities are free. Each issued
token had half a room more, and a receipt's entry in the index of expiries was not counted.

**Fix.** From revision 5 the room is a sixteenth of the quota, within the same bounds, so an operator who sizes quotas by the machine has sized it too.
Guests together have half of it, and at most 256 MiB. Tokens together have one room. A receipt weighs 64 bytes more than its row.

**Tests.** The two about keyed receipts in `world/tests/scenarios/hoarding.rs`.

**Cost.** It throttled honest guests, which was [N31](N31-honest-http-calls.md).

**Narrowed** by that fix. Calls without a key can neither fill the room nor be refused by it, so the attack as it first showed does nothing. Nor do hoarders of large results stop keyed calls with small ones, while the nodes have memory to lend.

**Narrowed again**, by charging addresses (`actor/src/addresses.rs`). A node notes where each guest came from, and its copy reports what each holds whenever that changes. An address may hold a sixth of what is free, or 128 KiB,
and a call in flight counts as the largest result. So one address, or a few, can no longer shut anyone out. The tests are in `tenants/addresses.rs`. It costs a lock for each such call, and guests who share an address with a
hoarder are refused along with it. Each node counts alone, and forgets at a restart.

**Still open.** Guests behind a trusted proxy have no address, and enough addresses fill the room all the same. By the sums, that takes some hundreds for keyed calls. For sessions it takes about ten, which open
256 connections to each node, make a call on each and then all leave: a player who is connected may not be refused a call, so nothing can be charged in time.
No rule for sharing memory closes this. Each result is owed to a retry for ten minutes, so none can be dropped. Identities are free, so the next hoarder's call is byte for byte a newcomer's, and whatever lets
one in lets the other in, until the memory is gone. To keep results on disk would only move the limit there.

**Test.** `tests/known-bugs/security/keyed_receipts.py`, whose guests come through a trusted proxy, is expected to fail.

**Second reading.** The argument holds: a receipt cannot be dropped, and a new address's first call cannot be told from an honest one. Two things in it say too much.
Guests behind a proxy that is in `--trusted-proxies` do have an address now. Only those behind one that is merely in `--trusted-networks` have none.
And it does not show that ten addresses must be enough for sessions. Keeping room for the largest result as each session opens would raise that number, but would turn away an honest crowd at one address that holds nothing. So that was not built.
