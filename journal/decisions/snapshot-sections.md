# Tagged sections in a snapshot's header

## The problem

Format 4's header was one postcard struct. Revision 5 added eleven fields by appending a second struct, and the reader guessed from the bytes that
were left which form it had. That works once. Failed timers and other features of this release each needed more state.

| Option | Against |
|---|---|
| A format for each addition | A reader for each, for ever, since archives never change |
| Append again | Branches that add fields must agree on an order, and no field can ever go |
| Numbered tags | Two branches pick the same number, and merge without a conflict |
| A header that announces itself by a magic number that no varint begins with | A guess again. The manifest already has a version |
| **Tags that are strings, and the manifest's version picks the reader** | About ten bytes a section |

A section is left out while it has its default value. So a binary that knows a new section writes what an older one can read, until the revision
that uses it is reached. An unknown section is refused and not skipped: skipping would lose state, and the hashes would then say only that
something differs.

The fixed part (position, time, revision, hashes, rules, sessions, limits and the upgrade) is as in format 4, and has a version of its own in front.
`frozen/legacy.rs` reads both forms of format 4. There is a fixture of each, and one of format 5.

## The cost

A node writes format 5 even while `--max-revision` holds its worlds at 5, so the release before cannot open its folder again. Writing format 4 until the
revision rises would keep that way back, for a second writer. The peer protocol changed too, so this upgrade is a full stop in any case.
