# B8708. A view lost events when an enum that it tested gained a variant

**Found by** the outside test of upgrades at 2f4e801e.

**How it showed.** A client watched an event, and `unit WHERE kind = 'Elf'`. A publish added the variant `Imp`. The view was loaded again, and two or three events never came.

**Cause.** A column kept its place only if its type was equal, so a grown enum counted as dropped.

**Fix.** It keeps its place if its old type is within the new. That alone would have made [B9203](B9203-rule-forgets-a-new-variant.md) common, so a rule that depends on the set of variants is bound again.

**Left.** A result that selects the enum by name [is still loaded again](../../decisions/carrying-views-by-their-names.md#left).

**Cost.** None beyond B9203's.

**Tests.** Those of B9203. The generated one demands that an addition end no feed.
