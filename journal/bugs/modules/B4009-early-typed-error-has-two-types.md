# B4009. A typed error that was named while its module loaded read as another enum's too

**Found by** the outside check of clients at b27bd50b. 495c5681 has it too.

**How it showed.** A TypeScript module had `const { Closed } = Shop` at the top of a file, and declared `BankError` with that variant later. `BankError.of(error)` then gave `Closed` for the shop's error.

**Cause.** A message names its enum only if another has the variant, and `writeRefusal` asks that when the message is made. A message is a string, so it cannot be changed afterwards. Rust modules know all their enums before they run.

**Fix.** The SDK notes each message that it makes without its enum's name while the module loads. A later enum with that variant fails the build, with its line: "declare `BankError` before `ShopError.Closed` is used".

**Other ways,** not built. Naming the enum always would change the text of every error.

**Tests.** Two refused scripts in `sdk/typescript-module/tests/tests/projects.test.ts`, which were seen to fail, and `a typed error may be named as the module loads…` for what must still build.

**Cost.** Such a module must move a declaration or a use before it builds again. One that is already built keeps the fault.
