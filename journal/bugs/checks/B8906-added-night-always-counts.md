# B8906. `launch-night --add` said that nothing was stolen, and that the night counted, whatever the generators saw

Found by the outside test of the launch night at 2f4e801e.

**How it showed.** It said 0% and `counts: true` in every run. One night's generators had reported 1.5 to 51%, and one node had lost five cores of eight.

**Cause.** The report measured the machine that added the files, for as long as that took. No report had the nodes' stolen time.

**Fix.** Each generator saves its own figure. `--add` also takes the nodes' samples, lists each node's stolen time, and reports the worst machine. Without those samples a night does not count.
The sampler also added up only the threads that were alive, so a thread's time vanished when it ended. It now keeps what each had, and shows the rest of the process's time as `unseen`.

A metric of the node's own would have saved passing the files. It was not added, since an operator has that figure from the machine's exporter.

**Tests.** Those of `bench/src/scenarios/fleet/launch_night/stolen.rs`. The first night afterwards reported 32% for one node and `counts: false`.
