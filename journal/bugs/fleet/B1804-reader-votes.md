# B1804. A node that runs with `--reader` votes, if its name was once a voter's

**Open.** No fix has been tried. It was found by the outside test of the core.

**Kind** broken promise (grade 3). **Takes** plain use.
**Breaks** `reprise node --help`: `--reader`: "never vote, and hold only the read copies that `reprise copy add` gives".
**Shows** Join d, wipe it, and start it with `--reader`. It is ready, logs nothing on that, and votes in 6 of 8 new worlds. 2 of 2.
**Cause** `join` (`crates/directory/src/rules/nodes.rs:52`) compares a listed node's addresses, and not its duty. Only the confined path checks (`cli/src/node/join.rs:220`). Read.
**Script** `tests/known-bugs/core-1/b1804_reader_votes.py`. **Control** a reader from the start: no votes.
