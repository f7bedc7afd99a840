# Nothing in a request is ignored

## Unknown options

`POST …/publish?plan=true` published, and `sql?at=5` answered from the present. Both were guessed from the command's flags.

A list of options for each route would be a second place to keep up, and a new route that forgot it would be as before. A struct with `deny_unknown_fields` has the same fault: of the two bodies that we had, one had forgotten it.
So the functions that read a parameter note its name, and one check, between reading a request and acting on it, refuses whatever was not read. It also refuses a body that no one read, and a parameter or header that comes twice.
That check needed the probes, the history and the WebSocket to be read before they were acted on, as the other routes already were.

The cost is that a later client cannot send a WebSocket a new parameter and have an earlier node ignore it. It can raise `minor`, whose value is not checked.

## Late requests that destroy

A request that is held up outside the node cannot be told from a new one, so a bare `DELETE` could reach the next world of the name.

| Option | What happens |
|---|---|
| Redirect to a path that has the nonce | A sender that has gone does not follow it. But one that is still waiting does, and so does many a proxy |
| Always require the nonce | Simple, and breaks every script that deletes a world or replaces a table, though most names are used once |
| **Require it if the name may have had an earlier world** | Chosen. The directory already knows that, to keep positions from being used twice |

The directory kept that in 1,024 rows that names share. So after 100 deletions a new name was refused one time in eleven, and a script that had passed its tests would fail by chance. Recording every deleted name
would be exact, and would grow for ever. From revision 6 each has a row of its own until there are 65,536, and only later ones share. Deletions from before that revision stay in shared rows,
and after an accepted loss every name is taken for used. Programs should therefore always send the nonce, and the manual says so.

A plain import destroys only if it overwrites a row, which only the world can tell. Without a nonce, its rows are marked as new, and the world refuses one that is not.
A step of a restore cannot touch a live world, a quota belongs to the name, and a read copy has nothing of its own, so those need no nonce.
What remains is a request that outlives the whole cluster, and reaches one that has been founded again with the same secrets.
