# Retries that come late

## The problem

A key was new again after ten minutes. A payment provider repeats a webhook for hours or days, and so a purchase ran twice. The README called that unavoidable. It is avoidable for any key that says when it was made,
and can be put off for the rest.

## Keeping an administrator's receipts for a day

| Option | What happens |
|---|---|
| Give them a lifetime of a day | They count against the room that refuses calls: a token has 64 MiB in a small world, which four calls a second fill in a day. Every world has a publish's receipt, so every idle world would be sampled each 5 s and ticked each 10 minutes for a day. A calendar that leaps a day would also need the ten minutes of service kept separately |
| **Retain them after their ten minutes, in a room of their own** | Chosen. The old promise and its clock are untouched, nothing is refused for this room, and an idle world stays idle |

A day of a busy backend does not fit: 1,000 calls a second are 86 million receipts of about 230 bytes, or 20 GB. So the room is bounded, at half of the room for current receipts (64 MiB to 1 GiB, or about 3 to 50 calls a second),
and stops growing while the nodes are nearly full. When it is full the caller who holds the most loses their oldest, and dated keys go before the others, since dropping one is safe. An undated key that goes early is the one case that remains,
and the world's log warns of it once an hour.

## Refusing old keys

| Option | What happens |
|---|---|
| The gateway refuses a key that is older than some minutes by its calendar | It needs no state. But a wrong calendar on either side refuses every honest call, and after an outage of six minutes a call that never ran can never run |
| The world refuses a key that is a day older than its own time | A world whose time has stepped ahead, as some have, refuses every key for good, and the publishes of the command with them |
| Fold the date into the 128 bits of the logged key | No new input. But a retry across the upgrade would have another key and run twice, and a hashed key could pass for a dated one |
| **A horizon: the latest date among the receipts that have been dropped** | Chosen. It compares a client's dates with its own, so it is exact whatever the nodes' calendars say |

- The horizons are rows among the receipts, so they are hashed, are in snapshots, and go with a restore. A failover changes nothing.
- One key from a clock that is a year fast would raise a horizon past all honest keys. The first version therefore took a key dated over five minutes ahead for undated. The promise check slowed the nodes' clocks by ten minutes, and a correct key ran twice.
  Refusing all such keys would mend that, but would stop a backend whose time zone is wrong, or whose nodes are slow. So the receipt lasts longer by the key's lead, and the horizon rises only once the world has caught up.
  That holds room, so it is allowed only to administrators, who have their own, and for a day. Any other key that is ahead is refused. The refusal is kept as a receipt, or a repeat could run a second after its caller was told no.
  A second reader found that the last step of an import in parts went round that refusal. It ran and lost its date, so it could run again a day later. An assertion now guards every path.
- Each administrator has a horizon for what lack of room has dropped, so a busy backend does not narrow the margin of anyone else's clock. Players share one, since their identities are free.
  A player whose clock is over ten minutes slow, and who sends UUIDv7s over HTTP, can therefore be refused. That cannot be told from a late retry.
- The shared horizon also follows 25 to 26 hours behind the newest administrator's key. Otherwise a two-day-old key would work in a studio's tests, and be refused only in a world that had been live for a day.
- If a client's clock and the world's time are far ahead together, a horizon follows them and stays there. Dated keys are then refused until the true time has caught up, and only undated ones work.
- If the command's own new key is refused, no attempt was in doubt, so its clock is slow. It sends the request again with an undated key. An operator is never locked out by a clock.

The end of a superseded publish is kept for only ten minutes. With its receipt retained and that gone, the first version would have told a late retry that its module was live. It is told `superseded`.

## In the simulator

Half of the callers' keys have dates, one in eight of those by a clock that is wrong by a second to three days, and old calls are sent again after their receipts have gone. The model has the same rules, and also remembers
every dated key for ever, which shows whether the rules themselves ever let one through twice. Sixty storms never had a retry arrive after its receipt had gone, since a run is short, so the scenario `retries_come_late` makes that happen.
No run fills the room, so that is left to the world's scenarios.
