# The change feed replays the archive

`subscribe` merges changes and cannot start from a position, and `history` replayed from a snapshot for each question, so a studio could not fill a warehouse.

The log holds inputs and no changes. A feed from a node would need every copy to keep its changes on disk for the slowest reader, or would fail any reader that was away
for more than the few seconds that views keep. It would also be on the world's machines. That was not built.

`reprise changes` instead keeps one replay alive, and reads each new segment of the archive. It costs the cluster nothing, can start at any position that the archive has, and knows nothing of failovers.
The price is a lag of one `--archive-interval`, and memory for one more copy of the world.

An upgrade converts rows without changes, so the feed sends the tables whole after each publish. The SQL form writes a quote as JSON's `\u0027`, so that no dialect's rules for escapes matter.

On a busy machine, 2,271 changes took 0.75 s, most of it compiling the module, and 300,006 took 1.8 s of processor time. DuckDB, given the first feed twice, held 2,271 rows.
