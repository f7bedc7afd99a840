# B4802. A Rust `Client::call` of 50 committed as −2⁶³ + 50

**Found by** the last outside check of clients. 495c5681 has it too.

**How it showed.** A backend without bindings called `put` with `(1_u32, 50_u64)`, and a release made the second parameter an `i64`. The next call committed with −9223372036854775758. With no release at all, a bare `1` was an `i32`, and committed for the id 2147483649. RUN-19 says that a call is the one that was meant, or is refused.

**Cause.** `call` packed its arguments and forgot their type. A node sees only bytes, and these had the right length.

**Fix.** `call` compares the arguments' type with the reducer's parameters, by [B4801's rule](B4801-rust-result-is-misread.md), and refuses with `bad_arguments`, naming both. The call then carries that schema's signature, so a later upgrade cannot give it another meaning. Bytes that a node would refuse anyway are left to it, since bindings may yet translate them.
`invoke` and `Core::call` take packed bytes, for which their caller answers.
A reducer that is not yet in the client's schema may be on the node already, with any types. So `call` refuses it with `unknown_reducer`, as `call_json` always did. A backend that calls a new reducer in the instant after its publish may have to call again. Waiting for the schema instead would have held up every later call, which must keep its order.

**Test.** One more call in `bad_input::bad_calls_and_queries_from_a_player_who_stays_connected`, and `a_call_of_a_reducer_that_the_schema_lacks_is_not_sent`. Both were seen to fail.

**Cost.** Each such call builds and compares a type (reasoned). A program that passes a number of the wrong type is now refused, where it wrote a wrong value.
