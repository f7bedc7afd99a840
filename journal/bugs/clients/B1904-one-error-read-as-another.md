# B1904. One enum's typed error was read as another's

**Found by** the second outside test of clients.

**How it showed.** A reducer failed with `BankError.TooPoor(5)`, and `ShopError.of` gave `TooPoor(2147483653)`.

**Cause.** The message named the variant, and not its enum.

**Fix.** Where two enums share a name, both module SDKs begin the brackets with the enum, and bindings in all three languages check it. Other messages are unchanged.

**Other ways.** Putting the enum before the variant reads better, but clients that have shipped would then read no error at all.

**Left.** The module must be built again, and the bindings generated again.

**Test.** `an_error_that_names_its_enum_is_read_as_no_other` in the conformance suite, and one for each SDK, in `sdk/typescript-module/tests/tests/projects.test.ts` and the world's `payroll.rs`.

**Cost.** A typed error in Rust looks through the module's declarations.
