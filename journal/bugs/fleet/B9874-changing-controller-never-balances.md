# B9874. A fleet whose directory changes its primary every minute or so never evens out its load

**Open.** Found in [a calm night of 30,000](../../runs/nights-with-their-queues.md) that lasted six minutes.

**How it showed.** The directory had three primaries in its first three minutes. No world was moved in all six, though three nodes kept about 1,700 players each, while several others had over 3,500. In another night, with one primary, 134 moves began after two minutes.

**Cause, as read.** A new fleet controller takes every world for young for two minutes, and [moves no young world](../../decisions/calm-moves.md). A node that stutters gives up the directory's lead with its others. That explains the first five minutes, and not the last.

**A fix to try.** Ids only rise, so every node can note the newest world that the directory listed two minutes ago. It was not tried, since that wait also keeps a new controller from balancing just after a zone's loss, and only more nights could show what that would cost.
