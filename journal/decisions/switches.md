# Which switches are off, and why

*This describes [work that was never released](unlanded-work.md), which called itself 0.2.0. Only its fixes are in the product.*

**The problem.** Beside each switch that is off by default, the code should say what it gains, why it is off and when to turn it on, and name its entry here. At 426de64a no flag named an entry.
We listed the flags of `reprise`, the `REPRISE_*` variables, the fields of `Tuning` and the Cargo features.

**What we found.** No losing design is left behind a switch, except `--view-actors` ([its figures](view-actors.md#how-many)). The others are patches beside their entries. Every field of `Tuning` is a size or a time, and none is off by default.

**Where the words go.** They are plain comments. A doc comment on a flag becomes its `--help`, and a user with only the binary has no journal.

Flags that only choose what a command does, such as `--follow`, or give consent to a loss, such as `--destroy`, are not switches between designs. Their help already says what they risk.

These switches had no entry of their own. None has a measured gain.

| Switch | Gains | Is off because |
|---|---|---|
| `--insecure` | A cluster on a private network needs no certificates | Tokens and rows would cross the network in the clear |
| `reprise sql --local` | A read needs no primary | It may lack acknowledged writes |
| `REPRISE_SABOTAGE` | Tests on real nodes can flip a bit or abort at a chosen call | It harms a copy. Release builds lack it |
| `REPRISE_SKEW_FILE` | Such tests can set one node's clock wrong | A world's time never goes back. Release builds ignore it |
| `REPRISE_HISTORY_BYTES` | A small world can reach the bound on a page of history | It only refuses more. Release builds ignore it |
| `REPRISE_HISTORY_NICENESS` | A page of history does not starve beside other tests | A page should yield to play. Release builds ignore it |
| `REPRISE_MODULES` | Tests share modules that were built once | A file there may be older than its source |
