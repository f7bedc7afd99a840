# B917. A resumed session took an account that `connect` would refuse

**Found by** the outside test of access.

**How it showed.** A player opened a session with their JWT, and resumed it with a banned guest's token added.

**Cause.** A resume replaced the account, though it runs no `connect` for a player who never left.

**Fix.** From revision 7, another account is first put to `connect`, which is rolled back as for an HTTP call. If that refuses, the session keeps the one it had. A session that has no account, from before the module took them, still takes the first that comes.

**Other ways.** Refusing the resume would throw out honest players of a game whose `connect` fails for someone who is already in. Not built.

**Test.** `accounts::a_resume_brings_no_account_that_connect_would_refuse`.

**Cost.** One run of `connect` when a resume brings other claims.
