# KN-5. After a zone's power cut, some calls waited for 36 s

**Open.** Long waits were reproduced only where processors or the network were full, and no cause of its own was found.

**Found by** [a launch night on separate machines](../../runs/launch-night-on-separate-machines.md). Its waits were 34 s in the rollout, before any fault.

**The try at reproducing it.** Nights of 60 worlds and 600 players ran for two minutes, on six nodes of e74c00ea. Each ran once, beside other builds. None lost a call or gave a wrong answer.

| Cores; network | Longest wait before the zone's loss | While it was away | At its return |
|---|---|---|---|
| Four; no limit | 0.8 s | 0.3 s, and 23.7 s after the reboot | 0.1 s |
| Four; 90 Mbit/s, of which a calm night takes 62 | 5.6 s | 6.7 s | 2.9 s |
| Two; no limit | 7.2 s | 7.5 s | 17.7 s |

The 23.7 s have another cause. The killed nodes' machine still answered, so they kept their seats, and worlds whose other voter rebooted waited for them (WEAK-12). The other two nights had `--drop-stopped-after-ms=2000`, to stand for silent machines.

**What was done.** Two loops that add load to a full cluster were weakened: [KN-2](../clients/KN-2-overload-feeds-itself.md) and [KN-36](../replication/KN-36-links-flap-on-a-starved-machine.md). These nights were not run again with them.

**Test.** None of its own. It takes separate machines.
