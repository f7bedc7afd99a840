# B4009. A typed error that is named while its module loads reads as another enum's too

**Open.** **Found by** the outside check of clients at b27bd50b. 495c5681 has it too.

**How it showed.** A TypeScript module had `const { Closed } = Shop` at the top of a file, and declared `BankError` with that variant later. `BankError.of(error)` then gave `Closed` for the shop's error.

**Cause.** A message names its enum only if another has the variant, and `writeRefusal` asks that when the message is made.

**No fix was tried.** Naming the enum always would change the text of every error. The later declaration could fail, and say which message was made too soon.

**Test.** `operator-1/b4009_early_typed_error_has_two_types.py` is expected to show it.
