# KN-13. A world that is restored alone loses or doubles what crossed after that point

**Open.** A lone restore cannot undo what other worlds and services have done, so it lists that. After a rewind or an accepted loss the list can be too short, since it misses a peer that was first met in the lost part.

Asking every world of the cluster would find that peer. No fix was tried.
