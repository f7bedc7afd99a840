# Q10. Innocent watchers were closed for what others cost

**Cheap guests.** 6,000 guests behind a trusted proxy, each cheaper than an honest player, still had that player closed first. Cost was all that blame went by, and guests can divide theirs at will. They cannot be
accounts, or have come earlier than they did. So watchers now have a *standing*, and the best are spared for as long as their feeds come to half of the cost. One who makes up over a sixteenth is not, so standing is no licence.
A batch in which light guests take turns closes the newer half of the guests, up to 16 times, before it closes everyone. The tests are in `stories/standing.rs`.

That costs a batch under such an attack 64 rations of work instead of 48. And eight accounts or old addresses can hold up to half of a ration, at the expense of newer guests who need more than the other half.

**What cannot be fixed.** A costlier guest who came *after* the cheap ones is still closed first. The node sees a crowd of modest guests who were there first, and a newcomer who costs more than any, and so passes the ration.
It sees the very same, message for message, when the crowd is honest and the newcomer hostile. There it must close the newcomer, or one guest could have a crowd closed, which is this bug as it first showed.
The expected failure was `cheap_guests_do_not_have_a_costlier_guest_closed_who_came_after_them`.

Nor can accounts be spared beyond half of the cost. They may be hostile too, and if they were spared it all, sixteen could take the whole ration and have every guest closed. Beyond the half, they are judged by their cost like anyone else.

**Standing was lost with the connection,** and so in a failover, after which whoever came back first was oldest. It now goes by the session, whose number is the same on every copy
(`nor_an_older_guest_who_comes_back_after_them_in_a_failover`, and `an_older_guest_who_comes_over_from_another_node_is_not_closed_for_the_cheap_ones_there` on real nodes). The cost: a hostile guest can gain standing by keeping a session, and need not watch anything meanwhile.

**The guests of one address had one standing,** so an older one was closed before the cheap ones beside it. The oldest are now spared within an address too (`nor_an_older_guest_at_their_own_address`).
The cost: of a crowd of cheap guests at one address, only the newer half is closed at first, as behind a proxy. And as there, a few older guests who make up to half of their address's cost are spared, and its newer ones closed.

**Closed by [dividing and pacing](../../decisions/dividing-views.md).** We were wrong that the node must close the newcomer. Whoever is picked now moves to another thread and misses nothing.
The same rule still picks who is closed there, but only when one round has 64 times the work, which takes seconds. The tests are `a_thread_of_their_own_bears_cheap_guests_…` and, on real nodes,
`guests_who_are_too_costly_for_the_view_actor_move_to_another_thread_and_no_one_is_closed`, which replaces the two that waited for someone to be closed.

**Second reading.** "What cannot be fixed" was already refuted by that change, and holds only once the other threads are full too. There it could not be refuted: a view must show every change, the work exceeds the time,
and the node cannot tell which of the two crowds is honest, so someone who may be honest is closed. That remainder is KN-39.
