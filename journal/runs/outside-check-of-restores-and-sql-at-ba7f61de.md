# An outside check of restores and SQL at ba7f61de

The fixes since 495c5681 were read, and then tried on release binaries of both commits, with archives in folders.

## What ran, and what held

- Three worlds exchanged messages under load. Four times a node was killed, the cluster was lost, and `restore --all` ran, twice with `--at`. The first archive was 495c5681's. Each of the 2,168 messages that the restored worlds had sent ran once.
- Heartbeats vouched for an idle world after a restart in its sleep and after two wiped disks. Forced deletions did not hinder a joint restore.
- A closed fork of a template made no match for a guest.
- About 1,150 statements ran on both commits, most through psycopg, psycopg2 and pg8000. Where the answers differed, none of the new ones was found wrong.
- When a JDBC batch failed, the table had just the rows that the driver reported.

## Finds

The scripts are in `tests/known-bugs/operator-2`, and each has a control that passes. Two need the binary of 495c5681, as `$REPRISE_PREVIOUS`. Only B2201 shows on 495c5681 too.

| Id | What shows | Cause, as read |
|---|---|---|
| B2201 | `changes --sql`, begun again after an accepted loss, keeps the lost rows | The opening reset has a position before them |
| B2202 | A restore of a world that 495c5681 deleted exits 0 with 1 of 21 writes, if the log's end is missing | An empty deletion mark vouches for any time |
| B2203 | `restore --with --at` fails on 495c5681's archive if one world was idle | It has no heartbeats, and no flag stands in for them |
| B2204 | A plain CSV export gives other programs `'76561198243149168` | Text is marked for spreadsheets even without stamps |
| B2205 | An import of 495c5681's export turns `'99` into `99` | A file does not say which rule marked it |
| B2206 | An import counts two rows as added, and keeps one | Keys are checked before postponed rows get their ids |
| B2207 | An `executemany` of 1,000 small updates is refused | A batch has one transaction's budget |
| B2208 | An ended match that is restored by name expires with no word | It gets its terms back |
| B2209 | `restore --data` fails while the archive's store is down | It asks whether the name was closed |
| B2210 | A script's last write needs a semicolon | It is deliberate, but is not in the changelog |

The changelog also omits that `SET rating = gold / 2` now divides as integers do.

## Second reading

It covers the existing tests that ae7fec87, 6af21411 and b8e91153 changed.

| Test | As strict as before? |
|---|---|
| `an_argument_is_the_same_in_text_and_in_binary` | **No.** It lost the boolean `on`, and the `float8` 7.656119824314917e+16, which must find the id 76561198243149168 in text and in binary. A search of `prepared.rs` and `constants.rs` found no such arguments. Both still work through psycopg, so add them to `prepared.rs` |
| `text_is_never_a_formula_and_comes_back_as_it_was` | Yes. It is gone, but `round_trips.rs` generates its cases and many more |
| `a_time_with_an_offset_is_refused_even_if_it_has_a_fraction` | Yes. Offsets are now honoured, and it checks the exact instants |
| `a_value_is_stored_as_its_columns_type_or_refused` | Yes. `1 / 2` became `1 / 2.0` for B712, and `constants.rs` checks `1 / 2` |
| `an_age_is_not_counted_on_a_clock_that_was_ahead` | The assertion is the same. The test is new since 495c5681. Its world is now made under the wrong clock, so it no longer covers a running world whose clock leaps |
| Those in `script.rs`, `json/read.rs`, `reader.rs`, `psql.rs`, `sites.rs`, `sleep.rs` and `restored_settings.rs` | Yes. Only signatures, imports and visibility changed |
| The fuzz target `client_frames` | Yes, but it declares no types, so it never reaches typed arguments |

## Leads

These were seen once:

- After a forced deletion with a failing archive, a drill to `latest` passes with writes missing. `check_end` does not read the deletion's last entry.
- JDBC's `LocalDateTime` is refused outside UTC, and `java.sql.Timestamp` in UTC too. 495c5681 refuses both.

These were not tried:

- The console, which was only read. Its keys now carry the browser's time, so a wrong clock may have changes refused.
- A store that speaks S3, above all with credentials for one world's prefix, which cannot list `.heartbeats`.
- A restore that is killed while its world has the ample quota, followed by a publish to that name.
- `restore --all --at` across a rewind.

The scripts of bugs that have been fixed since are in commit 659b060b.
