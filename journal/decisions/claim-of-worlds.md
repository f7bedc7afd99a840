# A token that seems to limit its worlds never opens them all

**The problem.** A studio's token could limit its holder with `worlds`, and one without that claim opened every world. Real issuers seldom allow that name:
Cognito writes `custom:worlds`, Auth0 demands a URL, and Supabase nests it. Each of those tokens opened every world, with no sign that the limit had been lost.
**The rule.** Only a token that says nothing of worlds opens them all.

## Options

| | Why not, or why |
|---|---|
| Only add a flag for the name | The default would still fail open, and the studio that needs the flag is the one that does not know it |
| Always require the claim | It is the simplest, and it locks out every studio that has one world and has never heard of the claim |
| Read any claim that looks right | It fails open in another way. Players can write Supabase's `user_metadata` and some of Cognito's attributes themselves |
| **Refuse a token that has a lookalike, and name the flag** | Chosen. A wrong guess is a refusal on the first day, and one flag ends it |

A lookalike is a claim at any depth whose letters include `worlds`, or end in `world`, `worldid`, `worldname` and the like. Of a URL only the last step counts, since
a studio's domain may have "world" in it. `home_world` is a false alarm, and `--default-worlds '*'` is the answer to it. A claim called `realms` cannot be guessed, and needs the flag.

Once `--worlds-claim` is given the claim is required. Otherwise a slip in the flag would bring the same fault back. `worlds: null` used to open every world too, and is now refused.

## The smaller faults

- **The issuer's own name.** OpenID Connect says not to use a discovery document whose `issuer` differs. We log both names, and still use its keys. They come from the URL
  that the operator gave, and a token must name that same URL, so nothing is gained by refusing. A set-up that works today would stop.
- **Keys without ids** are all tried. A token that none of them has signed has the set fetched again, as one with an unknown `kid` does.
- **Padding and leading zeros** are put right before the library sees a key. A key that is left out is logged, once for each change of the set.
- **Not done:** ES512, which the library lacks; several issuers; an alias for an issuer; and Cognito's access tokens, which have no `aud`.

The tests are in `server/src/front/issuer/` and `security/sign_in.rs`.
