# KN-23. A folder that was copied while its node ran can seem damaged

**No bug.** It was found by reading the manual, and a second reader agreed with what follows.

**How it shows.** `reprise verify` reports damage near the end of the log of a folder that was copied file by file while its node wrote to it.

**Why that is right.** The copying program reads each part at another moment. It can take padding where the node writes a frame just afterwards, and then a later frame, which says that the missed one was durable.
The copy then does lack a frame that may have been acknowledged, and its bytes are those of a disk that lost a write. A `verify` that passed it would pass that disk too, and would vouch for a backup that is not whole.

The original is sound, and a scan of it reads such a gap again before it judges. A copy of one moment takes a stopped node or a snapshot of the volume. The archive is the backup of a running node.
