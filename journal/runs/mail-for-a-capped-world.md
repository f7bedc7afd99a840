# Is a world capped before its waiting mail runs?

An outside test of the fixes to memory left this lead. It was run twice, on three nodes with `--memory-mb 300`. Two sleeping zones of 40 MB each sent one message to a sleeping hub of 150 MB, whose reducer adds a row.

Both messages were refused each time, and both outcome reducers ran. While the hub alone was awake, a call that added a row succeeded.

That is taken for the cap at work, and no bug. A sender is awake while its message runs, and the three worlds take 230 MB, which is past the three quarters of a node at which worlds stop growing. `Refused` is true, and the sender can give the items back. The reason in the outcome was not read in these runs; the first test's log named the cap.

Having such messages wait for the cap to lift was considered. Their senders would stay awake for them, and so keep the cap in place. They would also hold up later messages that free rows.
