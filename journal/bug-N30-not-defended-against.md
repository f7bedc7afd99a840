# N30. Much is not defended against, with no argument that it cannot be

**This is open, and no fix has been tried.**

**How it showed.** By reading the lists of that name in [LIMITS.md](../docs/LIMITS.md#what-is-not-defended-against) and [SECURITY.md](../docs/SECURITY.md#what-is-not-defended-against).

**Cause.** Each item has its own. Some cannot be helped, such as guests who look just like honest ones. Others are choices, such as an account's window of 128 ms, or a queue for each reducer.

**A fix to try.** Take them one by one, and give each a fix or an argument.

**Test.** None.
