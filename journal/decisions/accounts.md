# Showing a game its players' accounts

## The problem

An identity is a hash of a token's issuer and subject, so a game could not match a payment or a ticket to a row. A guest could not become an account, and a session ended for good with its pass.

## Options

These were weighed on paper, and the last was built.

| Option | Against it |
|---|---|
| Log the claims with every call | Hundreds of bytes on each action |
| Keep them in the session, behind a new host function | New state to hash and bound, and HTTP calls have no session |
| **Give them to `connect` as its argument** | Other reducers must read them from a table that `connect` fills |

`connect` already runs for sockets, HTTP calls and queries, so one rule covers all three. Nothing is logged unless the module takes the argument, so other games keep no personal data.

A gateway may not have heard of the upgrade that added the argument. The world then answers `unavailable`. Passing nothing would have shown a banned player as a guest.

The pass carries the account as one more item in its list of worlds, which an older node ignores during a rolling upgrade. A JWT's own worlds are filtered for that mark.

## Guests

Keeping the guest's identity would need a replicated table of links, read at each sign-in, where today a token needs no look-up. So the player shows both tokens, and the game moves the rows.

## Refreshing

A client asks its game once between two welcomes. Asking at each refusal would loop for ever for a player whom the issuer has shut out.

## A second reading

- The last release's Rust client closed with "the schema is not valid" in any world whose `connect` took an account. Clients are now sent the schema without that parameter.
- By reading: the last release did not filter a JWT's worlds for the mark, and its passes outlive an upgrade by twelve hours. A player who could edit their claim of worlds could so have shown any account, with anyone as its guest.
  The mark now counts only after an expiry that begins with `0`, which that release never wrote.

## Every reducer

Copying claims into a table was the first thing that each game did, and the copy was wrong for a player with two tokens at once. So the second option was built too. A session keeps the account that its `connect` saw,
and an HTTP call uses the one that was logged with it. A world in which no session has an account pays one branch for each call.

A replay with another module gives a signed-in player whose account was never logged a blank one. A live world still answers `unavailable`. The simulator met that answer in its fiftieth seed with accounts,
from a gateway that logged no account just after the first publish, and its model had to learn it.
