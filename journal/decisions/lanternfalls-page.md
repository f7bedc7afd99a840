# Lanternfall's page, in a crowd and on a phone

Tried as a new player would, the page hid what people did among 500 simulated players. Equal lines of chat were merged under one name, and a person's offer came seconds late or never.

| Question | Options | Chosen, and why |
|---|---|---|
| How does a row name its seller? | A column in `listing`; a line of chat that the page parses; a table of its own | `stall`, which only the page's `open_stall` writes. A column would change the rows that the busy world sends, and so every figure of it. A line of chat could be forged |
| How do people's words survive a dozen lines a second? | Merge equal texts; hide the simulated players; give those one line | One line, which passes to another of them every 3.5 s. Merging was untrue |
| How does Buy stay under the pointer? | Freeze the list while it is pointed at; give each offer a row for good | Rows. A phone has no pointer. A row says "Gone" for a second before it is used again |
| What does a phone show? | Every panel, smaller; one at a time | One, in the lower half, or on the right in landscape. Three panels with buttons of 44 px do not fit beside the hero |

The demo's Logs page was empty because the game logged nothing. It now logs each newcomer, which is the one change that the benchmarks run.
