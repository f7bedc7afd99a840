# C1. In a new world of an old name, a client got another's session

**How it showed.** A client was away while its world was deleted and published again. It resumed its session's id in the new world, where another
client of the same identity had that id, and was told "committed" for a call that never ran.

**Cause.** A session's id is the position at which it opened, and every new world counted from 0.

**Fix.** No position is used twice under one name. A deletion leaves the world's last position in the directory, in one of 1,024 rows that names
share. A primary logs `Input::Begin` before any other input of a new world, and if the name's row exists the world leaps beyond it, and to the time in
microseconds. The time covers a deletion whose last position is not known.

**Test.** `histories::a_client_of_a_deleted_world_is_not_given_a_session_of_the_next`, and `beginnings` among the world's scenarios.

**Cost.** A new kind of input and a new table in the directory. Positions and session ids of such a world take eight bytes in messages. A new world's first
input waits for one commit.
