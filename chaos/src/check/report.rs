//! The checks by name, and what each of them found.

use std::collections::BTreeMap;
use std::fmt;

use crate::record::Time;

/// The breaches of one check that are spelled out. The rest are counted.
const EXAMPLES: usize = 4;

macro_rules! checks {
    ($($(#[$meaning:meta])* $check:ident = $name:literal,)*) => {
        /// Something that must hold in the record.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub(crate) enum Check {
            $($(#[$meaning])* $check,)*
        }

        const CHECKS: &[(Check, &str)] = &[$((Check::$check, $name),)*];
    };
}

checks! {
    /// While no primary and replica can both flush, nothing shows the position of a call that was sent meanwhile.
    DurableFirst = "1 durable-before-visible",
    /// Every committed reply is in the chain, with its position and digest, and the chain never forks.
    NothingLost = "2 nothing-lost",
    /// Each transaction read what the model says, was sent by a client, and ran as that client.
    Serial = "3 serial",
    /// Statuses with equal positions have equal hashes of state and receipts.
    CopiesAgree = "4 copies-agree",
    /// A client's positions never fall, even across connections.
    PositionsRise = "5 positions-rise",
    /// No two nodes claim one epoch, and nor do two machines of one name.
    OnePrimary = "6 one-primary",
    /// A failed call has no link in the chain, and leaves no gap in its counter.
    NoTrace = "7 no-trace",
    /// No call has two links in the chain, or two different answers.
    RunOnce = "8 run-once",
    /// After every update, each live query's rows are the model's.
    ViewsExact = "9 views-exact",
    /// At each reply, the caller's view has reached the call's position.
    ViewBeforeReply = "9 view-before-reply",
    /// Even the local queries of a node that was harmed or rebooted see all that was seen before it started.
    CatchUpFirst = "10 catch-up-first",
    /// A call that was refused for certain has no link in the chain.
    RefusedNeverRuns = "refused-never-runs",
    /// The positions of a session's calls rise.
    SessionOrder = "session-order",
    /// A call runs after every position that anyone had seen when it was sent.
    RealTime = "real-time-order",
    /// A query or a welcome is at least as recent as anything that was seen before it was asked for.
    FreshReads = "fresh-reads",
    /// A query's rows are the model's, at the position that it names.
    QueriesExact = "queries-exact",
    /// Each update that is not a reload has exactly the events since the last, in order.
    EventsOnce = "events-once",
    /// Every timer fires once, at the time that was set or on its beat.
    Timers = "timers",
    /// A player arrives before being welcomed, and arrivals and departures alternate until all have left.
    Presence = "presence",
    /// The assigned time never goes back along the chain.
    TimeAdvances = "time-never-goes-back",
    /// A restored or forked world has the hash and the rows that the record has for its position.
    Restores = "restores-exact",
    /// Each crate that worlds send to each other ends in exactly one, and each HTTP call has one key and one outcome.
    MessagesOnce = "messages-once",
    /// A match can be entered from when it is announced until it may have expired, and has its template's rows as of its making.
    Matches = "matches-whole",
    /// A world that has slept has its rows and its receipts.
    Sleep = "sleep-loses-nothing",
    /// No node accepts a token that has been revoked.
    Revocations = "revoked-stays-revoked",
    /// A call is read as it was meant, whatever an upgrade has done to its parameters.
    ArgumentsExact = "arguments-exact",
    /// A float comes out of every query, view and restore with the bits that went in.
    FloatsExact = "floats-exact",
    /// A guest can neither read what is private or hidden, nor act as an administrator.
    GuestsKeptOut = "guests-kept-out",
    /// No message is unreadable, patches a missing row, or has an error that no fault explains.
    Protocol = "protocol",
    /// No process ends by itself or ignores SIGTERM, and no copy stops.
    NoCrash = "no-crash",
    /// Worlds commit within 10 s under a fault that they can bear, and all is settled within 30 s of its end.
    Liveness = "liveness",
}

#[derive(Default)]
pub(crate) struct Report {
    findings: BTreeMap<Check, Finding>,
    /// Counts that say how hard the run was.
    figures: BTreeMap<&'static str, u64>,
    /// The file that is being read.
    pub(super) source: String,
}

#[derive(Default)]
struct Finding {
    examined: u64,
    breaches: u64,
    examples: Vec<String>,
}

impl Report {
    pub(super) fn expect(&mut self, check: Check, holds: bool, otherwise: impl FnOnce() -> String) {
        let finding = self.findings.entry(check).or_default();
        finding.examined += 1;
        finding.breaches += u64::from(!holds);
        if !holds && finding.examples.len() < EXAMPLES {
            (finding.examples).push(format!("{}: {}", self.source, otherwise()));
        }
    }

    pub(super) fn count(&mut self, figure: &'static str, more: u64) {
        *self.figures.entry(figure).or_default() += more;
    }

    pub(super) fn keep_longest(&mut self, figure: &'static str, time: Time) {
        let longest = self.figures.entry(figure).or_default();
        *longest = (time / 1000).max(*longest);
    }

    pub(crate) fn broken(&self) -> Vec<Check> {
        let broken = self.findings.iter().filter(|(_, it)| it.breaches > 0);
        broken.map(|(check, _)| *check).collect()
    }

    /// The checks that the record gave nothing to look at.
    pub(crate) fn untested(&self) -> Vec<Check> {
        let all = CHECKS.iter().map(|(check, _)| *check);
        all.filter(|it| !self.findings.contains_key(it)).collect()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (figure, count) in &self.figures {
            writeln!(out, "{count:>12}  {figure}")?;
        }
        writeln!(out, "\n{:>12}  {:<26}verdict", "examined", "check")?;
        for (check, name) in CHECKS {
            let nothing = Finding::default();
            let finding = self.findings.get(check).unwrap_or(&nothing);
            let verdict = match (finding.examined, finding.breaches) {
                (0, _) => "not tested".into(),
                (_, 0) => "held".into(),
                (_, breaches) => format!("BROKEN {breaches} times"),
            };
            writeln!(out, "{:>12}  {name:<26}{verdict}", finding.examined)?;
            for example in &finding.examples {
                writeln!(out, "{:16}{example}", "")?;
            }
        }
        match (self.broken().len(), self.untested().len()) {
            (0, 0) => write!(out, "\nEvery promise held."),
            (0, untested) => write!(
                out,
                "\nNo promise was broken. Checks not tested: {untested}."
            ),
            (broken, _) => write!(out, "\nChecks that failed: {broken}."),
        }
    }
}
