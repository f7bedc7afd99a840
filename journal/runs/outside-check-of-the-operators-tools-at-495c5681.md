# An outside check of the operator's tools at 495c5681

It found 23 bugs, B2001 to B2023. The worst take only plain use: a restart makes HTTP calls again (B2001) or ends one wrongly (B2002),
and a restore across a rotation gives up waiting calls (B2003). No restart, failover, move or rotation lost a row.

The programs were unchanged, and ran as separate processes on loopback, on a busy machine. They were release builds, but for rewinds, whose poison needs the debug build.
Settings were the defaults, but for `--archive`, `--allow-http`, an issuer and `--gateways 1`. Times were shortened only for B2015, B2023, and two runs on sleep. No cause was confirmed by a patch.

The scripts are in [`tests/known-bugs/operator-1`](../../tests/known-bugs/operator-1), and its `cases` names one for each find. After `npm ci`:

    REPRISE=$PWD/target/release/reprise PROJECT=$PWD python3 tests/known-bugs/operator-1/replay_calls_again.py [--control]

Those about rewinds also need `$REPRISE_DEBUG` and Cargo. B2013 and B2016 need root.

## What was run, and what held

[The table of features and operations](where-features-meet.md) was made from the earlier reports, and its empty cells were then run. Of the runs below, only `features.py` is kept.

- `features.py` took eight features through twelve operations. All held through a kill of every node, a rolling restart, a failover, a move of all three voters, a publish, a rotation, an accepted loss and a deletion.
  That accepted loss gave up no write. Forks, restores and rewinds showed only B2006, B619 and B1308. Restoring one template under its own name loses its terms, as in B619.
- Twelve worlds were left for 17 minutes, to fall asleep by the default. One each then met a failover, a fork, a restore, a deletion, a publish, an import, a drain, a restart, a rotation and `restore --all`.
  Rows, timers, webhooks' ids and the owner's keys lasted. A guest's old UUIDv7 key got 410, after a restore and a fork too. That they slept again after the restart was not confirmed.
- Four imports of 40,000 rows, and four forks of up to 160,000, each met a killed primary, a kill of every node, a rolling restart or a drain. Each was whole, and ran once.
- Seven conversions of 60,000 rows met a kill of every node, a killed primary, a drain, a fork, a new match, a deletion with a restore, or a rotation. Each row was converted once. Older parts and exports were then refused.
- A signed-in player's `disconnect` read their account after each of six operations. A renewed pass kept its account past `finish`.
- A paused replica refused a webhook whose secret had been replaced, and one whose route had been closed.
- A revoked token stayed refused in a cluster that was founded again, beside a new token of its name.
- A lone restore listed the webhooks of a module that sends nothing, and messages that only a later module sent.
- With a short time to sleep, a match still expired after a rolling restart, and `restore --all` left it out.

## The finds

Every control passed.

### B2001. After a restart, a world makes HTTP calls again that had their outcomes, even with its outbox held
**Kind** wrong effect outside. **Takes** plain use: all voters stop and start, or a lone node restarts.
**Breaks** MSG-11: "A replay sends nothing". The help of `outbox hold`: "Send nothing more until it is released".
**Shows** Five charges are made while the world is busy, and each gets `Delivered`. The operator holds the empty outbox. At each start the shop gets some or all of them again: 15, 9 and 4 repeats in three starts. 3 of 3 runs, and 4 of 4 restarts of a lone node. By reading, the key is the same, but the call may be as old as the last snapshot. A rolling restart or one killed node did not show it.
**Cause** `crates/node/src/outside/mod.rs:289` delivers from the executor's present state while a new primary is still replaying its log. Only `prepare`, just above, waits for the commit index. Read, and borne out by the control. B402 and B404 are the same mistake elsewhere.
**Script** `replay_calls_again.py`. **Control** The work comes after the outcomes, so the replay passes them quickly.

### B2002. After a restart, a waiting HTTP call leaves with a replaced secret, and the refusal ends it
**Kind** lost data. **Takes** plain use: a secret is replaced while a call waits, and all voters restart.
**Breaks** BRIEF-20: a restart "may cost time, but never a right answer". MSG-11.
**Shows** A charge waits, since the shop answers 503. `secret set` is confirmed, and the shop revokes the old key. After a stop and a start, the call goes out with the old key. Its outcome is 401, and it is never made. 2 of 2 runs.
**Cause** As for B2001. `start` (`crates/node/src/outside/calls.rs`) opens the secret of the state that is being replayed, and that attempt's outcome is logged for the live call. The request on the wire confirms it.
**Script** `replay_ends_waiting_call.py`. **Control** No restart.

### B2003. A restore to before a rotation has no usable secret, and its waiting calls end with no attempt
**Kind** lost data. **Takes** plain use.
**Breaks** BAK-1 and BAK-4. MSG-8: "An HTTP call is made at least once". The guide warns only of "a cluster with another key".
**Shows** Rotate, and restore a world under its own name to before that. The command exits 0 and says nothing of secrets. Signed webhooks get 503. `outbox release` ends the waiting charge as `Unknown` at once, and the shop is never called. 2 of 2 runs.
**Cause** `crates/world/src/outside/restoring.rs` carries sealed secrets, and the command never asks whether they open. `crates/node/src/outside/calls.rs:105` takes a secret that does not open for final, where the call could wait. Read, and borne out by the outcome's words.
**Script** `restore_across_rotation.py`. **Control** The same restarts, with no rotation.

### B2004. A world that is restored between `switch` and `finish` loses its secrets at `finish`
**Kind** lost data. **Takes** plain use, with the primary restarted last.
**Breaks** OPS-1, and "Between those steps each primary also seals its world's secrets again".
**Shows** The restored world takes webhooks. After `finish` they get 503, and its waiting charge ends as in B2003. 2 of 2 runs.
**Cause** The primary looks for old seals once in an epoch (`crates/node/src/outside/mod.rs:283`), when the new world is still empty. Read. It is B913's second cause with another trigger, and the window is the whole wait for players. Sealing `secret set` with the right key would not mend it.
**Script** `restore_across_rotation.py during`. **Control** No rotation.

### B2005. `restore --as` gives up the world's messages to itself, and its calls that use a secret
**Kind** lost data. **Takes** plain use: the first example in `backups.md`.
**Breaks** BAK-1: "A world that is restored is the old one at that position". MSG-8.
**Shows** `vale` is deleted and restored as `vale-2`. After the release that the command advises, its message to itself and its charge both end as `Unknown`, and neither was tried. Nothing warned. 2 of 2 runs.
**Cause** `rebind` (`crates/world/src/outside/restoring.rs`) looks only in the new name's queue. Secrets are sealed for the old name, as documented, and the call then ends as in B2003. Read. B1306 is the same loss by way of a rewind.
**Script** `restore_under_new_name.py`. **Control** The name is kept.

### B2006. After a restore, the retry of a publish that failed gets 200
**Kind** wrong answer. **Takes** any restore, fork or rewind, and a retry with a key.
**Breaks** RUN-8: "all get the first outcome". REC-14.
**Shows** A keyed publish gets 400, since its upgrade reducer fails. After `restore --all` the same request gets 200, and the old module runs on. 2 of 2 runs. With `dropped`, the restore drops an upgrade that was under way, and its retry gets 200 and publishes nothing. 2 of 2. The retry of one that went live gets another position than at first.
**Cause** The receipt says only where the publish began, and a restore carries it without the upgrade's end. `crates/api/src/publish.rs:124` then takes it for a first module. Read; the position in the answer confirms it.
**Script** `publish_after_restore.py`. **Control** The nodes only restart.

### B2007. After `restore --all` or a rotation, a backend's UUIDv7 key runs twice
**Kind** wrong answer. **Takes** the loss of the cluster, or plain use for a rotation.
**Breaks** RUN-16: such a key "never runs twice". `backups.md`: "Idempotency keys go with the rows. A call that had run by then is not run again."
**Shows** A backend pays with an issued token. The cluster is lost and restored. The token has to be issued again, and gets the same name. The retry pays a second time. 2 of 2 runs, and once with `rotation`.
**Cause** Receipts belong to an identity (`crates/world/src/inputs/keyed.rs`), and each issued token gets a new one. So the receipts that a restore carries are those of a caller who can never return. The two identities were seen to differ.
**Script** `key_runs_twice.py`. **Control** The nodes only restart.

### B2008. A publish empties a half-restored world, and `restore --all` then calls it live
**Kind** wrong answer. **Takes** a restore that is cut short, and a routine publish.
**Breaks** BAK-7: "A restore that was cut short can simply be run again". BAK-10.
**Shows** `restore --all` is killed. `publish --world 'va*'` succeeds. The restore, run again, exits 0. The world serves with 0 of 20 rows. 2 of 2 runs. The rows are still in the archive's earlier life. Only the page on rewinds says to publish nothing meanwhile.
**Cause** `crates/world/src/game/publish.rs:36` treats a world that is being restored as a new one. `crates/cli/src/backup/restore.rs:157` takes any world with a module for restored. Read.
**Script** `publish_during_restore.py`. **Control** The publish comes last.

### B2009. If the cluster is lost during a rewind, `restore --all` leaves the world out and exits 0
**Kind** broken promise. **Takes** rare.
**Breaks** BAK-10: it "restores every world".
**Shows** It prints `deleted (1): vale`, and restores only `rewind-1-6`. Nothing says that the one is the other. 2 of 2 runs.
**Cause** A rewind's deletion leaves the same mark as an operator's (`crates/cli/src/backup/restore.rs:161`). Read, and borne out by the output.
**Script** `lost_during_rewind.py`. **Control** The rewind ends first.

### B2010. A cancelled rewind's file later brings back an old state
**Kind** wrong answer. **Takes** rare, with a slip.
**Breaks** BAK-16 and BAK-17: without `--accept-loss`, "nothing that a client has seen is lost".
**Shows** A rewind is cancelled, and a fixed binary takes 20 more writes. The world is deleted. `rewind` on that folder exits 0, and makes the world without them. 2 of 2 runs.
**Cause** `--cancel` leaves the file, and `take_up` (`crates/cli/src/backup/rewind.rs`) uses it whenever the name is free. Read.
**Script** `stale_rewind_file.py`. **Control** No first rewind.

### B2011. A rewind that is run again at once fails with `unknown_world`, and leaves no world
**Kind** broken promise. **Takes** rare.
**Breaks** BAK-18: "A rewind that is cut short can be run again".
**Shows** The command is killed as it deletes the world. The second run says "there is no world", with no word of the spare or of running it again. 2 of 2 runs, and 5 of 6 earlier tries.
**Cause** `Rewind::run` (`crates/cli/src/backup/rewind.rs`) surveys the world while it is ending, and then asks it for more. It does not fall back on the file. Read.
**Script** `rewind_again_too_soon.py`. **Control** It waits three seconds.

### B2012. During `switch`, a guest's renewed token is traded back for the old one
**Kind** lost identity. **Takes** plain use.
**Breaks** OPS-1: a guest who returns before `finish` keeps their identity.
**Shows** A node that has switched gives a guest a new token. Their next connection reaches one that has yet to restart, which gives them the old one to keep. After `finish` it gets 401. 2 of 2 runs.
**Cause** `crates/auth/src/keys.rs:85` calls any second secret dated, even the next one, and `token.rs:58` then signs anew. The token is the very same text.
**Script** `guest_gets_old_token.py`. **Control** That node has restarted.

### B2013. One failed statement leaves a lasting hole in a feed that is piped to `psql`
**Kind** lost data, in the feed. **Takes** an ordinary fault in the warehouse.
**Breaks** OUT-8, and "the output can be piped to `psql`… Resume from its `max("position")`".
**Shows** One insert passes PostgreSQL's `lock_timeout`. `psql` prints the error, goes on, and exits 0. After the documented resume the table has the first and third changes only. 2 of 2 runs.
**Cause** No transaction checks that the one before it was stored (`crates/cli/src/past/changes.rs:126`), and the guide does not ask for `ON_ERROR_STOP`. Read.
**Script** `feed_hole_in_postgres.py`. **Control** No lock.

### B2014. The feed never empties a table that a publish has renamed
**Kind** wrong answer. **Takes** plain use.
**Breaks** OUT-8 and MSG-13.
**Shows** `item` becomes `thing`. A reader that applies the feed has 500 gold in each, and the world has 500. 2 of 2 runs. By reading, a dropped table stays too.
**Cause** `Feed::reset` (`crates/past/src/feed.rs`) walks only the new schema. Read.
**Script** `feed_keeps_dropped_table.py`. **Control** No rename.

### B2015. `verify` passes a folder whose log ends far short of its own snapshot
**Kind** wrong answer. **Takes** a file that is cut short.
**Breaks** BAK-20: "It exits with 1 if anything is damaged".
**Shows** The log is cut at position 55, and the proven snapshot is at 106. `verify` shows 55, and "nothing is damaged". 3 of 3 runs. A restore from that folder used the snapshot, and had every row.
**Cause** `Replay::finish` (`crates/executor/src/verify.rs`) does not look for snapshots that the replay never reached. Read.
**Script** `verify_passes_cut_log.py`. **Control** Nothing is cut.

### B2016. A deletion that fails on a full archive takes the world down
**Kind** broken promise. **Takes** an ordinary fault.
**Breaks** OPS-5: if "its archive is failing, the command changes nothing".
**Shows** The archive fills while the world is idle. `world delete` exits 1, and says that it has begun. Calls then get 503, "the world is being deleted". 2 of 2 runs.
**Cause** The first step (`crates/node/src/copy/ending.rs`) only reads the archive. The first write is the mark, after the end is logged. The error names that file.
**Script** `delete_with_full_archive.py`. **Control** The archive has room.

### B2017. A copy can carry the setting `reprise-restore`, and `restore --all` then fails
**Kind** broken promise. **Takes** rare.
**Breaks** BAK-7, and "Until all are open each has a setting `reprise-restore`".
**Shows** A world is copied as it was when a joint restore opened it. With every world live, `restore --all` exits 1: "cannot replay `copy`". 3 of 3 runs.
**Cause** A lone restore carries the setting and never removes it (`crates/cli/src/backup/attempt.rs`). `setting list` confirms it.
**Script** `copy_carries_restore_mark.py`. **Control** The latest state is copied.

### B2018. 256 HTTP calls that keep failing stop every later call to their host
**Kind** hang. **Takes** plain use, with a service that fails some requests.
**Breaks** MSG-14. The only bound in the guide is on "Calls under way", and calls go "in no set order".
**Shows** A sound call gets no attempt in 40 s, while the host answers about 1,950 retries of the others. By reading that lasts an hour, and B1310 then leaves it one attempt. 2 of 2 runs.
**Cause** `crates/node/src/outside/calls.rs:91` tends only the first 256, resting or not. The control confirms it.
**Script** `calls_wait_behind_failures.py`. **Control** 250 fail.

### B2019. A secret is not blanked when a service quotes the URL in JSON
**Kind** security. **Takes** plain use, with `+` and `/` in the secret, as in Base64.
**Breaks** OUT-5, and "blanked if the response quotes it, as it is or escaped for JSON or a URL".
**Shows** The reducer gets `q7%2BZk\/4711%2Bgeheim`. With `gzip`, it gets a compressed body that holds the secret. 2 of 2 runs each.
**Cause** `crates/server/src/fetch/redaction.rs` tries each reading alone, on the bytes as they came. Read.
**Script** `service_answers.py escaped`. **Control** The slashes are not escaped.

### B2020. A 503 with a large page is not tried again, and a 200 with many headers is
**Kind** broken promise. **Takes** plain use, with such a service.
**Breaks** MSG-8: 503 is "tried again with backoff". The table of limits does give `Unknown` for a large response, so the first half can be read either way.
**Shows** One 503 with 300 kB ends the call as `Unknown`. With `headers`, a 200 with 110 headers is taken for a failed connection, and the call is made five times in ten seconds. 2 of 2 runs each.
**Cause** `crates/server/src/fetch/mod.rs:213` gives up whatever the status (read). The second is probably hyper's default of 100 headers.
**Script** `service_answers.py page`. **Control** A small page, or ten headers.

### B2021. A joint restore that is run again loses messages, if a world has 256 settings
**Kind** lost data. **Takes** rare: a world at that documented limit, and a restore that is cut short.
**Breaks** BAK-25: "run again after an interruption, loses and doubles none".
**Shows** `restore --all` is killed once `east` has opened, and is run again. Of `west`'s 10,001 messages to it, 769 and 33 ever ran. 2 of 2 runs.
**Cause** `Attempt::mark` (`crates/cli/src/backup/attempt.rs`) ignores that its setting does not fit. The second run then takes `east` for a live world outside the group. The control confirms it.
**Script** `joint_restore_without_mark.py`. **Control** 255 settings.

### B2022. After a restore, an old export brings back deleted rows if the table is empty
**Kind** wrong answer. **Takes** a restore between an export and its import.
**Breaks** `backups.md`: if "the row has been deleted, the whole import is refused". Its exception is for "another world, such as a fork", and this world has its own name back.
**Shows** Three items are exported and then deleted. After `restore --all` the import exits 0, and they are back. 2 of 2 runs. With `one`, other rows remain, and it is refused.
**Cause** A restored world has a new nonce, so its own stamps count as another world's (`crates/world/src/edit.rs:71`, `game/edits.rs:55`). Read.
**Script** `import_revives_rows.py`. **Control** The nodes only restart.

### B2023. A drill passes where `restore --all` fails
**Kind** broken promise. **Takes** rare: one world's archive is behind by more than the retention.
**Breaks** `backups.md`: a drill "does all but the sending".
**Shows** `restore --all --dry-run` says `checked` and exits 0. The restore fails for both worlds: "`vale` cannot be taken back to where the others stand". 2 of 2 runs, with shortened times. By reading, a drill misses B605 too.
**Cause** `restore_one_of_all` (`crates/cli/src/backup/restore.rs`) returns before the joint step in a dry run. Read.
**Script** `drill_skips_joint_step.py`. **Control** Both archives are whole.

## The earlier leads

| Lead | Result |
|---|---|
| `verify` passes a log that is cut in half | B2015 |
| `replay --from 20 --to 10` says that the hashes differ | Not reproduced. It replays nothing, says so, and exits 0 |
| `changes --after` a position beyond the end | It prints nothing and exits 0. Compare B406 |
| `backups` exits 0 for a missing folder or world | It does, and says that there is nothing to restore. No promise is broken |
| `world delete` with a full archive | B2016 |
| A drill skips the joint step | B2023 |
| A copy carries `reprise-restore` | B2017 |
| The cluster is lost during a rewind | B2009 |
| A rewind is run again during its deletion | B2011 |
| `--cancel` leaves the saved file | B2010 |
| A large 503, and a 200 with 110 headers | B2020 |
| A secret in gzip, or escaped twice | B2019 |
| 256 failing calls hold up their host | B2018 |
| No reset for a renamed table | B2014 |
| One failed transaction in `psql` | B2013 |
| The `standard` and `stripe` schemes | Held through a rotation and a restore |
| A restore to before a rotation | B2003 |
| A node that has yet to switch gives an old token | B2012 |

## Leads that are left

- `restore --with --at` undid a webhook and a finished HTTP call, and listed neither (seen once). The guide promises the list only for a lone restore.
- A staged publish to `hub*` fails if one of its matches expires during a soak (seen once).
- A template that is deleted and made again refuses the keys of its living matches (seen once).
- `restore --data` refused the folder of a sleeping, cleanly stopped node, for one input that was not known to be committed (seen once).
- B2001's cause may also let a call leave that has ended as `Refused`. Other inputs that a primary logs while it replays were only read.
- A rewind or an accepted loss between `switch` and `finish` should lose secrets as in B2004.
- Not tried: an accepted loss that gives up messages or secrets, a publish that reaches a match before it is filled, and a token that is issued by a node that has yet to switch.
- Not tried, of the earlier leads: `changes --after` within a tick, several feeds into one table, a late removal of the `closed` mark, B407 with one cut, an upgrade of the binary beside a lagging node, and the unit under systemd.

The scripts of bugs that have been fixed since are in commit 659b060b.
