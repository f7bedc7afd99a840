# B3102. A key runs twice if a token of an earlier release is issued again

**Open.** The outside test of keys, messages and matches found it. [B2007's fix](B2007-key-runs-twice-under-a-new-token.md) reads a token's name from its number, and an older token's number is wholly random. So the first replacement of such a token forgets its keys. All later replacements are safe.

No fix was built. The directory could give a new token the bits of the last one with its name. But a restored cluster has no such record, and every later restore would then double as well. A full fix has each such request bring its token's name into the log, and the world keep it.

Until then, replace those tokens once after the upgrade, while no retry is pending.
