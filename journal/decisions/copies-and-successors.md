# Which restored worlds take another's place

**The problem.** Every restored world recorded an ancestor, and later restores read that as "the old history ends here". For a copy that is false. Each reader guessed in its own way, by the name, by whether the world was closed, or not at all.
An outside check showed four faults from this ([B3801](../bugs/backups/B3801-copy-hides-a-departure.md), [B3802](../bugs/backups/B3802-copy-takes-the-hub-back.md), [B3803](../bugs/backups/B3803-copied-sender-is-not-compared.md), [B3808](../bugs/backups/B3808-copy-counts-as-an-heir.md)), and it had kept [B3403](../bugs/backups/B3403-passing-world-lives-on.md) open.

## The rule

The command that makes a world knows what it is for, and writes that in the ancestor, as its `Succession`.

| It says | When | A peer that is restored later, and has heard beyond it |
|---|---|---|
| `Copy` | It has a new name, and is `--closed` or the old name is in use | Is not concerned |
| `Chosen` | It went back to a point by `--world`, or by a rewind | Is refused without `--accept-loss`, and is never taken back |
| `Latest` | It has all that the recording gave | Goes back to agree under `--all`, and is refused by name |
| `AllAt` | Every world went back to a time | The same, and one that began after that time is left behind |

A copy also ends none of the histories that its original came from. `departures::forebears` cuts the list at the last copy, and every reader in the restore goes through it.
Imports alone read the whole list, since rows that were exported from any ancestor must be checked.

## Options

None was measured. They were chosen by argument.

| Option | Why not |
|---|---|
| A copy has no ancestors, as a fork has none | An old export would bring deleted rows back into it, which was B3204 |
| Every closed world is a copy | An operator may restore a cluster `--closed`, look, and open it. The next restore would then forget what that one had undone |
| A closed world is a copy until it is opened | To let someone look at a copy would bring B3802 back |
| One flag, for a copy or not | A closed world under its own name is either. As a successor it took its peer back unasked, so `Chosen` takes no one back |
| Find an ancestor by its nonce, with no name | Every folder of the archive would be listed for one world's restore |
