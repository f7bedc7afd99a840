# Unsent log belongs to the node

## The problem

A copy kept its log until the archive had it, but the duty died with the copy's log. Three bugs were one: the log went for a peer's snapshot ([B4110](../bugs/backups/B4110-replaced-copy-drops-its-spool.md)),
a new era ([B4102](../bugs/backups/B4102-loss-accepted-in-an-outage.md)) or a deletion ([B3708](../bugs/backups/B3708-replicas-have-the-gap.md)). Each had a patch or an alarm of its own.

## The rule

Before a copy gives up committed entries that it has not seen archived, it writes them to the spool under their life (`backup/handover.rs`). One sender for each node empties the spools (`replicator/spool_sender.rs`), and nothing else removes their files.
A copy does not look at the archive while its world's spool is waiting, since it would see a gap.

## Options

| Question | Chosen | The other way |
|---|---|---|
| Write first, or afterwards? | First. The snapshot or the drop waits for the disk, and never for the archive | Spooling the old log after the reset is simpler, but a power cut in between loses it |
| How does the sender find the archive? | The file's name has the world's name and life | A header would have made the files unreadable to the last release, and needed a revision |
| A moved copy? | It stays until it has paid, as before | Letting it go early is what caused [B5201](../bugs/backups/B5201-restart-destroys-a-withdrawn-copys-debt.md) to B5203 |
| A full disk? | The node keeps the segment in memory, within the backlog | Dropping it would let full disks leave a gap in an archive that works (BAK-24) |
| A new era's snapshot? | The primary spools the one that it had as the era began, only if the archive fails or that one is replaced | Always spooling it copies a whole world at each accepted loss, for nothing |

## What B4601's fix taught

- A file was named by its last entry, so a shorter segment replaced a longer one (B5201). The name now has both ends, and a file appears by a rename, so the sender needs no floor below which files are whole.
- A spool was dropped once the disk had under 2 GiB to spare, however small it was (B5203). That is right for what overflowed from memory, which is extra. What is handed over took the same room in the log,
  so it goes only when worlds have no room left *and* the archive has failed or hung for two seconds.

## What may be sent

A restore to the end of an archive must meet no input that cannot be run, and a life must get no entry of another history.

- Before a peer's snapshot, all that is committed, since another copy has run it.
- At a new era, what this copy had run while it was still in the old one. The new era may be what commits the rest. That mark is only in memory, so a world that waits for `recover --accept-loss` hands over while it waits.
- At a deletion, all that is committed, but the sender stops at the end of the world's last life. After a restart it waits for the directory to say whether the world still exists.
  If the copy is still here, it waits only until that serves, or for ten seconds ([why](../runs/second-reading-of-gaps-and-clocks.md)).

## What checks it

The simulator used to excuse a gap if each voter had ever skipped to a snapshot, been dropped or lacked a vote. Now some voter's disk must also have been full or harmed. 900 fresh seeds passed with that, half of them with an archive that has outages.

| Planted bug | Caught in, by each of two seeds |
|---|---|
| `snapshot-drops-unsent-log` | `voter_skips_to_a_snapshot_in_an_outage` |
| `era-drops-unsent-log`, `era-forgets-its-snapshot` | `loss_is_accepted_while_the_archive_fails` |
| `deletion-forgives-a-debt` | `deleted_while_drained_voters_are_in_debt` |
| `restart-forgets-the-spools` | `deleted_while_drained_voters_have_spools` |

`forget-a-spool` was no longer caught, since the node sent what the copy forgot. Nor was it with the debts in the logs and the handover switched off too, so it was removed.
The code that it spoiled stays. It keeps a restarted voter in debt until its first look, which matters if it loses its vote before it has found its snapshots, and no scenario brings that about. A unit test in `backup/mod.rs` does.

On real nodes, the scripts that were kept from B4601 passed: `drained_in_debt.py` with `drain wait` and each of `restart wait` (also with `--spool`), `stop back start` and `shrink wait`, and `b5202_recovery_ignores_a_drained_copy.py`.
`sleepers_in_debt.py kill delete --spool` lost no write, and passes now that its `restore --all` names the world that was deleted by force in `--except`.

## Cost

By reasoning, and not measured. A replica has seldom seen the last entries archived when its world is deleted, so each deletion costs two replicas a small file, two syncs and one listing. The sender has four jobs at once,
so with a store that takes 50 ms a node clears 80 such spools a second. A copy that skips to a snapshot waits for one write of its unsent log. If that is large, so is the wait: the backlog is up to 1 GiB.
