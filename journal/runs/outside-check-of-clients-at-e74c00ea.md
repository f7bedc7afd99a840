# Outside check of clients at e74c00ea

## Method

Each scene ran on three real nodes on loopback, with the release binary. The comparisons used the binary, bindings and hooks of `495c5681`. The check took about twenty minutes, so it is narrow.

## Finds

The scripts are in `tests/known-bugs/clients-3`. Set `REPRISE` and `PROJECT`, and run `node NAME.mjs`. Each showed its bug in two runs of two, and passed with `--control`.

| Id | Grade | What happens | Cause | In `495c5681` | Script |
|---|---|---|---|---|---|
| B2904 | 2 | A React page whose inline `refreshToken` makes a guest reconnects without end: 290 and 395 players in five seconds | `SignIn.#check` calls each render's function, and a reconnection renders | No | `guest_loop.mjs` |
| B2901 | 3 | A page with no `token` asks its issuer ten times a second. The guide says that it asks after a refusal, and the changelog has no step | The same check | No | `refresh_at_each_render.mjs` |
| B2902 | 3 | After a new sign-in, one failed request for a token leaves the page without a world | `useWorld` awaits `signIn.refresh()` with no retry | The code is new | `sign_in_gives_up.mjs` |
| B2903 | 3 | A rebuilt repeating job of one slice books 100, 200, 300 where it booked 100 each time. The guide has the new rule, but the changelog has no step | `sweep` stores the job's row in its last slice too | No | `job_total_grows.mjs` |

## What held

- Five old and five new TypeScript clients made 39,456 calls through nine kills, nine cut links and two publishes, one with a migration. Each call ran once and in order. None of 40,726 updates broke a party's visibility rule, and all ten final views equalled a query.
- In that run a repeating job, in slices of three, visited each of ten rows in all 43 sweeps. The world began with a module that `495c5681` had built.
- psycopg, psycopg2, pg8000 and asyncpg each tried 37 values and 19 computed updates, on both releases. None broke a documented rule.
- Of 64 variants of a CSV file, 29 gave the same rows, 19 were refused with a reason, and 16 had been changed on purpose. None was seen to be misread.

## Not covered

The C# client, matches, accounts, round trips of exports, Rust modules, JDBC, and the old tutorial's commands in order.

## Leads

- With asyncpg, `SET d = d * ($1 / 100)` with 50.0 halved a float in `495c5681`, and now writes 0 with no error. The changelog's `$1::float8` covers it, but names neither the driver nor the silence.
- Rust's `sweep` may share B2903.
