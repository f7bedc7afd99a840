# B1920. `toLocaleDateString` and `localeCompare` ignored their options

**Found by** the second outside test of clients.

**How it showed.** With Tokyo's time zone, 22:00 UTC on the 30th was the 30th.

**Cause.** QuickJS has these methods, and no `Intl`.

**Fix.** Each of them throws if it is given a locale or options.

**Test.** Three refused scripts in `sdk/typescript-module/tests/tests/projects.test.ts`.

**Cost.** One more call in each use. A script that passed a locale, to no effect, now fails.
