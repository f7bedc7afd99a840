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

A dated receipt that a full room drops raises only its holder's horizon. To hold everyone to that would refuse a quiet backend's keys of ten minutes ago, because another was busy.
So a token is held to the others' horizons only for keys from before its name's first request. That takes one lasting row for each token, up to 4,096. Two names that were both in use when a key was made still escape it.

## A full room

The design said that a receipt shrinks to its hash. Counted, a row for each hash gains next to nothing, since a row's key and its index entries are most of its weight.

| Form | Bytes for each key | Plain keys a second that last a day, in 64 MiB and in 1 GiB |
|---|---|---|
| A whole receipt | About 230 | 3 and 50 |
| A row with only the hash | About 175 | 4 and 68 |
| **Pages of up to 128 fingerprints** | About 14 | 41 and 660 |

Those are reasoned. The test that fills 4 MiB takes over 250,000 keys before its first refusal. With a row for each, a backend that makes five calls a second in a small world would have been stopped.

- A fingerprint has 64 bits of the key, 16 of the name and 16 of the request. With only the key, the mailer would be refused once the shop's receipt had shrunk. It now is for one shared key in about 20,000.
- Pages belong to generations of three hours. One structure for the whole day would have every page rewritten for each snapshot and each expiry. A look-up reads up to ten pages, and none in a world without fingerprints.
- Pages take at most seven eighths of the room, so a quiet caller keeps whole receipts. Only callers who hold a sixteenth of those are refused, until the pages weigh twice the room.
- A world with no timers ticks only while it has fresh receipts, and a refusal leaves none. So its fingerprints would never have aged, and the refusal would have lasted for good. A refusal therefore does the ageing itself.
- Restores and new quotas are never refused in this way. A restore carries the pages.

## The cost

A backend that keeps up more than those rates with plain keys is now refused, and must use UUIDv7s or have a larger quota. Only an hour of each idle spell counts towards the day,
so a world that is idle but for one nightly batch holds some twenty nights' keys. [The cluster's steady time](steady-time.md) could end that, but every keyed request would have to carry it.

The simulator's callers have one token each and never fill the room, so these rules are tested in the world's scenarios only.
