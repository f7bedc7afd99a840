# The outside check of the last fixes after 2f4e801e

It took a quarter of an hour, on debug builds and two cores. It read 003d59bbc, 8512cb960, 90d7010fa, d895050c4, e22e6f210, 412e80d40, e9b63dd29, d4341e355 and 0694220b3.

## Finds

2f4e801e passes each, and so does each control.

| Bug | What shows | Caused by |
|---|---|---|
| [B9911](../bugs/replication/B9911-closed-world-keeps-a-tester-throttled.md) | A closed world's tester stays throttled | 90d7010fa |
| [B9912](../bugs/modules/B9912-second-job-loses-its-writes.md) | The second job that a call sweeps loses its visits' writes | 0694220b3 |
| [B9913](../bugs/clients/B9913-generator-handed-to-a-helper.md) | A generator that is handed to a helper makes a prediction wrong | B8805's fix; 0694220b3 missed it |

## What held

- Three nodes with the fixes to nodes took keyed calls while the primary was killed twice, paused twice, cut off twice and stopped, and the world was closed and opened. Each of 1,378 confirmed calls ran once and in the order of its position, and every read saw its caller's write. All 84 writes by the command ran once. That was one run.
- `world close` was given at five moments during `restore --replace`. Each was confirmed, and the new world was closed and had its rows.

## Second readings

None of the three tests was run.

- **`stateful_set`, in `tests/deploy/scenes.py`,** is right, and as strict as before: the old line required the bug. It matches only the event's name, and relies on the pods having neither sign of a restore.
- **`a_time_with_an_offset_is_honoured_even_if_it_has_a_fraction`** is right, and as strict about offsets and fractions. It no longer checks the kind of point, which now depends on the reader's clock. No unit test calls `Point::at` to check that choice.
- **`handover_on_slow_disks`** is a fair test of the wait alone, and its comment says so. It is less strict than its name. With `disk_stall` at 2 s for 120 ms, it says nothing of a node's defaults, under which [B8204](../bugs/replication/B8204-clean-stop-fails-calls.md) is still open.
  It also stops watching once the ledger has a new primary, which may be before the third copy has heard of it. It watches two copies of the three. It should go on for a few seconds, and watch all.

## Leads

- The changes to samples, formulas, signals, the sign-in hook, older nodes, forwarding, `node lost` and the room for a replacement were read, and not run. 049d71fc2 was not read.
- `most_bytes_over` assumes that a node has loaded no more than the memory that it declares.
- In the Rust SDK, a slice that takes away a job's period makes the call's later slices treat it as a job that runs once. In TypeScript they do not.
