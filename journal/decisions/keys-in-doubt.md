# A key that is in doubt is refused

## The problem

A key ran twice in two ways that had been argued to have no fix. A backend's token got another name ([B2007](../bugs/messages/B2007-key-runs-twice-under-a-new-token.md)), or a busy backend's plain keys
overflowed the day's room ([WEAK-14](../bugs/messages/WEAK-14-plain-keys-expire.md)). Both arguments showed that a world cannot give the right *outcome*. It can still refuse. The work was to refuse few honest calls.

## Another name

| Option | What happens |
|---|---|
| Every administrator shares all keys | Tried before, as [B3104](../bugs/messages/B3104-backends-share-their-keys.md). A mailer could not use an order's id after the shop had |
| The same request gets the first one's outcome | A second backend is told that its call ran, when it did not |
| **The same request gets 409** | Chosen. Nothing runs twice, and nothing false is said. A request that never ran bars no other name |

The first version also refused the parts of an import, which a test of two tenants showed. Parts belong to their token and write no row, so only the step that applies them is refused.

A dated receipt that a full room drops used to raise only its holder's horizon, so another name could run it again.

| Option | What happens |
|---|---|
| Always raise everyone's horizon | A quiet backend's keys of ten minutes ago are refused, once another makes 3 to 50 calls a second |
| Hold a token to the others' horizons for keys from before its name's first request | Built first. It took a lasting row for each token, and two names that were both in use escaped it |
| **Leave a fingerprint while those take under half the room, and only then raise everyone's horizon** | Chosen by a second reader. Nothing escapes, and no other caller notices below about 20 to 330 calls a second |

A page of fingerprints has its keys' latest date, and raises everyone's horizon when it goes. Above those rates, any administrator's UUIDv7 is refused if it first arrives when it is older than the busy backend's oldest whole receipt.
That is never under ten minutes, and by arithmetic about half an hour at 100 calls a second in the smallest room. A backend that overflows the room with UUIDv7s now has half as many whole receipts, and pays for fingerprints.

## A full room

The design said that a receipt shrinks to its hash. Counted, a row for each hash gains next to nothing, since a row's key and its index entries are most of its weight.

| Form | Bytes for each key | Plain keys a second that last a day, in 64 MiB and in 1 GiB |
|---|---|---|
| A whole receipt | About 230 | 3 and 50 |
| A row with only the hash | About 175 | 4 and 68 |
| **Pages of up to 128 fingerprints** | About 14 | 41 and 660 |

Those are reasoned. Measured at four keys a second, 4 MiB took 266,399 keys before the first refusal. That is 15.7 bytes each, or 42 and 676 a second for the 28 hours that a fingerprint may last. With a row for each, a backend that makes five calls a second in a small world would have been stopped.

- A fingerprint has 64 bits of the key, 16 of the name and 16 of the request. With only the key, the mailer would be refused once the shop's receipt had shrunk. It now is for one shared key in about 20,000.
- Pages belong to generations of three hours. One structure for the whole day would have every page rewritten for each snapshot and each expiry. A look-up reads up to ten pages, and none in a world without fingerprints.
- Pages take at most seven eighths of the room, so a quiet caller keeps whole receipts. Only callers who hold a sixteenth of those are refused, until the pages weigh twice the room.
- A world with no timers ticks only while it has fresh receipts, and a refusal leaves none. So its fingerprints would never have aged, and the refusal would have lasted for good. A refusal therefore does the ageing itself.
- Restores and new quotas are never refused in this way. A restore carries the pages.

## The cost

A backend that keeps up more than those rates with plain keys is now refused, and must use UUIDv7s or have a larger quota. Only an hour of each idle spell counts towards the day,
so a world that is idle but for one nightly batch holds some twenty nights' keys. [The cluster's steady time](steady-time.md) could end that, but every keyed request would have to carry it.

The simulator's callers have one token each and never fill the room, so these rules are tested in the world's scenarios only.
