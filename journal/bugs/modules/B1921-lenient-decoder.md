# B1921. `TextDecoder` took bytes that are not UTF-8

**Found by** the second outside test of clients.

**How it showed.** Two encoded surrogates became an emoji. `ignoreBOM` did nothing.

**Cause.** It used QuickJS's own decoder, which is lenient.

**Fix.** The engine first replaces each broken sequence as the Encoding Standard says, and `ignoreBOM` is heeded.

**Test.** Six texts are compared with Node in `sdk/typescript-module/tests/tests/projects.test.ts`.

**Cost.** Decoding copies its bytes once more.
