# D13. `import` said "nothing was imported" when it did not know

**How it showed.** With two replicas paused it said so, and three seconds later `--replace` had emptied the table.

**Cause.** It put those words before every error.

**Fix.** After a 504 or a broken connection it says which rows may or may not have gone in. A file that cannot be read to its end
also says how many went in. Elsewhere: `call` shows the key that repeats it, a proxy's 5xx counts as an unknown outcome, and no
command reports a last "unavailable" in place of an earlier attempt whose outcome is unknown.

**Test.** Both tests of `in_doubt`.

**Cost.** A proxy's 5xx is now retried for ten seconds, as a node's 504 is.
