# B601. After `restore --all`, a first message was lost or ran twice

**Found by** the outside test of the operator's tools.

**How it showed.** The sender had `Delivered` and the receiver had never run the message, or the receiver ran it twice.

**Cause.** That of [B401](B401-first-message-lost.md).

**Fix.** The same.

**Test.** The same test cuts either world's archive short.

**Cost.** None.
