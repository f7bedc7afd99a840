# HTTP calls, secrets and webhooks

A payment needed a service with a token that could also publish code. None of this is on the path of an action, so each choice went to the simpler safe design, and none was timed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who allows a host | The nodes' `--allow-http` | A world's setting, since a tenant could then aim the nodes at their own network |
| How a secret is named | In a field beside the text | A placeholder such as `{{key}}`, which a player's text could contain |
| What a seal is tied to | The cluster's key, the world's name and the secret's name | The nonce, which would lose every secret in a restore. With the name, a fork cannot use them |
| A rotation of the cluster's secret | Each new primary seals again what only the old key opens | Asking the operator to set every secret again |
| Which addresses a name may have | The resolver checks the very addresses that are dialled | Checking the URL first, which a name that changes its address defeats |
| When a call is refused | Only if the log has never said that it may leave, or it is malformed | When the connection is refused: an earlier primary may have got through |
| What names a webhook | Only what its signature covers | A delivery id in an unsigned header, which a replay could change |
| How long that is remembered | Four days, in state of its own | Keyed receipts, which last a day at most and would also keep a failure |
| A node without the world | Passes the webhook on, once | A redirect, which providers do not follow |
| A token's reducers | Among the worlds in its row, after a mark | A new table of the directory, for one short list |

A second reading, against an HTTPS server and four nodes with TLS, found two faults. A secret that the service quoted as `ab\/cd`, `\u003d` or with only some characters
percent-encoded went into a public table. Listing spellings cannot cover every mixture, so the response is now unescaped in four ways, and searched in each.
And a webhook could not be passed on in a cluster with its own authority, since the node trusted only the system's. A call may also now name only eight secrets, since each is opened for every attempt.
