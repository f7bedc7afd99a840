# An outside check of the latest fixes at aa8f46cd

The changes since 8c3baee4 were read, and tried on the release binary for 17 minutes. Most clusters had three nodes and an archive in a folder. The load average was about 200 for the first half.

## Finds

Each showed at least twice, counting its variants, and passes without its trigger. For B3803, B3804 and B3806, a disk fault made one world's archive lag.

| Id | Grade | What shows | In 8c3baee4 | In 495c5681 |
|---|---|---|---|---|
| B3802 | 1 | A closed copy of an ended world makes `restore --all` drop its peer's 50 archived writes | The peer is left behind | No |
| B3801 | 2 | A closed copy hides where a world was restored from, so a second step doubles a coin | Yes | Yes |
| B3803 | 2 | A deleted world's last message is lost if it was once copied under another name | No | Yes |
| B3804 | 2 | B3405 remains for `--with`, for two steps, and for restores by name | Yes | Yes |
| B3805 | 2 | B3401 remains for a match that pays by an HTTP call | Yes | The scene cannot be set |
| B3806 | 2 | A second step takes a sender back, and its message then ends as `Unknown` without having run | The sender is left behind | The loss is |
| B3807 | 2 | An undone world returns after its peer has been renamed | Yes | The scene cannot be set |
| B3809 | 2 | Two founders that have moved and had new disks are ready, but serve nothing once the third stops | They are not all ready | The same |
| B3810 | 2 | A second step doubles a coin if a world of the first has been deleted | Yes | Yes |
| B3808 | 3 | A closed copy of a passing world gets its peer's restore refused | No | No |

B3801 to B3803 and B3808 have one cause, as read: an ancestor does not say whether its descendant is a copy.

## What held

- The first scripts for B3401 to B3406 and B3501 pass.
- A restore was begun again after play. A second step agreed with a first whose world had been restored again, or whose cluster had been lost. One to an earlier time was refused.
- Nine nodes were stopped under calls while the other two were paused for 4 s. No call was cut or answered with 504, all 5,718 confirmed writes were there once, and no stop took over 4.2 s.
- So it was with 8,174 writes while founders stayed away for 3.5 s, one moved, and each got a new disk.
- Twelve sleeping worlds went through twelve restarts of every node, six of them without marks. All 432 timers were set at the right time, within 2 s.
- Twelve sleeping matches that were only read stayed for over four times their expiry. Three whose status was polled went.
- A module of 495c5681 that guesses at a column needs `--destroy` at revision 7, from either release's command. New modules are judged rightly by old nodes. Earlier publishes survive an upgrade, a restart and a drill.
- TypeScript clients had 5,512 commits over links that kept breaking, while their world was restored and then closed to them. No verdict was ahead of its view. This did not force the moment of B1109.

## Not tried

The Rust and C# clients, a founder that is put back to before its seat (B1106), S3, and worlds that take over four seconds to wake. One attempt at B1106 killed its node before the founding, and so showed nothing.

## Leads

- If a hub goes back alone with `--accept-loss`, `restore --all --accept-loss` still takes its peer back, which dropped 20 later writes. The manual says that it goes back, but the operator had chosen to keep that side.
- After `restore --world hub --at T --accept-loss`, a world that began later returns with the next `restore --all`, as it was before they traded. 8c3baee4 left it behind.
- On 8c3baee4, a lost world that was restored under a new name came back under its old one too with `restore --all`. Its waiting message ran once. Its timers were not tried.
