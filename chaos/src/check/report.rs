//! The checks by name, and what each of them found.

use std::collections::BTreeMap;
use std::fmt;

use crate::record::Time;

/// The breaches of one check that are spelled out. The rest are counted.
const EXAMPLES: usize = 4;

macro_rules! checks {
    ($($check:ident = $name:literal,)*) => {
        /// `docs/internals/fault-test.md` says what each one means.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub(crate) enum Check {
            $($check,)*
        }

        const CHECKS: &[(Check, &str)] = &[$((Check::$check, $name),)*];
    };
}

checks! {
    DurableFirst = "1 durable-before-visible",
    NothingLost = "2 nothing-lost",
    Serial = "3 serial",
    CopiesAgree = "4 copies-agree",
    PositionsRise = "5 positions-rise",
    OnePrimary = "6 one-primary",
    NoTrace = "7 no-trace",
    RunOnce = "8 run-once",
    ViewsExact = "9 views-exact",
    ViewBeforeReply = "9 view-before-reply",
    CatchUpFirst = "10 catch-up-first",
    RefusedNeverRuns = "refused-never-runs",
    SessionOrder = "session-order",
    RealTime = "real-time-order",
    FreshReads = "fresh-reads",
    QueriesExact = "queries-exact",
    EventsOnce = "events-once",
    Timers = "timers",
    Presence = "presence",
    TimeAdvances = "time-never-goes-back",
    Restores = "restores-exact",
    Revocations = "revoked-stays-revoked",
    ArgumentsExact = "arguments-exact",
    FloatsExact = "floats-exact",
    GuestsKeptOut = "guests-kept-out",
    Protocol = "protocol",
    NoCrash = "no-crash",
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
