//! A world with a clock that tests turn by hand, and short ways to write its inputs.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use reprise_sandbox::{Compilation, METERING_VERSION, Runtime};
use reprise_types::input::*;
use reprise_types::*;
use reprise_world::{NoticeBody, Output, World};

use crate::recorder;

pub(crate) const START: Timestamp = Timestamp(1_700_000_000_000_000);
pub(crate) const SECOND: Duration = Duration::from_secs(1);
pub(crate) const MILLISECOND: Duration = Duration::from_millis(1);

pub(crate) fn runtime() -> Arc<Runtime> {
    static RUNTIME: LazyLock<Arc<Runtime>> =
        LazyLock::new(|| Runtime::new(Compilation::Serial).unwrap());
    Arc::clone(&RUNTIME)
}

pub(crate) struct Stage {
    pub(crate) world: World,
    pub(crate) now: Timestamp,
    pub(crate) seed: [u8; 16],
    /// What the last batch did.
    pub(crate) out: Output,
    trail_seen: usize,
}

impl Stage {
    pub(crate) fn over(world: World) -> Self {
        Self {
            now: START.max(world.time()),
            seed: [7; 16],
            world,
            out: Output::default(),
            trail_seen: 0,
        }
    }

    pub(crate) fn unpublished() -> Self {
        Self::over(World::new(runtime()))
    }

    /// A world that runs the recorder.
    pub(crate) fn new() -> Self {
        let mut stage = Self::unpublished();
        value(stage.ask(publish(recorder::module(), None)));
        stage.ran();
        stage
    }

    /// Applies one batch, and returns its notices as tickets and bodies.
    pub(crate) fn apply(&mut self, inputs: impl Into<Vec<Input>>) -> Vec<(u64, NoticeBody)> {
        let batch = Batch::new(self.now, self.seed, inputs.into());
        self.out.clear();
        self.world.apply(&batch, &mut self.out).unwrap();
        let notices = self.out.notices.iter();
        notices.map(|it| (it.to.ticket, it.body.clone())).collect()
    }

    /// Applies an input that gets exactly one notice.
    #[track_caller]
    pub(crate) fn notice(&mut self, input: Input) -> NoticeBody {
        match &self.apply([input])[..] {
            [(_, body)] => body.clone(),
            notices => panic!("expected one notice, got {notices:?}"),
        }
    }

    #[track_caller]
    pub(crate) fn answer(&mut self, input: Input) -> Answer {
        match self.notice(input) {
            NoticeBody::Reply { answer, .. } | NoticeBody::Answered(answer) => answer,
            body => panic!("expected an answer, got {body:?}"),
        }
    }

    /// Asks as the owner, under a new key.
    #[track_caller]
    pub(crate) fn ask(&mut self, action: Action) -> Answer {
        let key = 1 << 64 | u128::from(self.world.position().0);
        self.answer(keyed(Identity::OWNER, key, action))
    }

    /// Begins an upgrade.
    #[track_caller]
    pub(crate) fn begin(&mut self, module: Bytes, ceiling_us: Option<u32>) {
        value(self.ask(publish(module, ceiling_us)));
    }

    /// The next step of the latest upgrade.
    pub(crate) fn step(&self, budget_us: u32) -> Input {
        let upgrade = self.world.upgrade().unwrap().began;
        Input::Upgrade { upgrade, budget_us }
    }

    /// Takes its remaining steps, and says why it failed, if it did.
    pub(crate) fn finish(&mut self) -> Result<(), String> {
        while self.world.candidate().is_some() {
            self.apply([self.step(20)]);
        }
        match &self.world.upgrade().unwrap().stage {
            upgrade::Stage::Failed(problem) => Err(problem.clone()),
            _ => Ok(()),
        }
    }

    pub(crate) fn upgrade(&mut self, module: Bytes, ceiling_us: Option<u32>) -> Result<(), String> {
        self.begin(module, ceiling_us);
        self.finish()
    }

    #[track_caller]
    pub(crate) fn attached(&mut self, input: Input) -> SessionId {
        match self.notice(input) {
            NoticeBody::Attached { session, .. } => session,
            body => panic!("expected to be attached, got {body:?}"),
        }
    }

    #[track_caller]
    pub(crate) fn rejection(&mut self, input: Input) -> ErrorCode {
        match self.notice(input) {
            NoticeBody::Rejected(error) => error.code,
            body => panic!("expected to be rejected, got {body:?}"),
        }
    }

    /// Opens a session for a player, on its first connection.
    pub(crate) fn join(&mut self, player: u8) -> SessionId {
        let session = self.attached(open(player, 1));
        self.ran();
        session
    }

    /// Lets time pass, and ticks as a node would.
    pub(crate) fn wait(&mut self, duration: Duration) {
        self.now = self.now + duration;
        while self.world.next_due().is_some_and(|due| due <= self.now) {
            self.apply([Input::Tick]);
        }
    }

    /// The transactions that the recorder has committed since last asked, such as `act(7)`.
    pub(crate) fn ran(&mut self) -> Vec<String> {
        let trail = self.trail();
        let seen = std::mem::replace(&mut self.trail_seen, trail.len());
        let schema = self.world.tables().schema();
        let describe = |&(_, reducer, tag, _): &(u64, u8, u8, u8)| {
            format!("{}({tag})", schema.reducer(ReducerId(reducer.into())).name)
        };
        trail[seen..].iter().map(describe).collect()
    }

    /// A number, a reducer, a tag and the low byte of a position for each committed transaction.
    pub(crate) fn trail(&self) -> Vec<(u64, u8, u8, u8)> {
        self.rows(recorder::TRAIL)
    }

    pub(crate) fn rows<Row: Data>(&self, table: TableId) -> Vec<Row> {
        let rows = self.world.tables().rows(table);
        rows.map(|row| Row::from_packed(row).unwrap()).collect()
    }
}

/// Connection number `n` is on node `n`.
pub(crate) fn connection(number: u32) -> Origin {
    Origin {
        node: NodeId(number.into()),
        boot: BootId(77),
        ticket: number.into(),
    }
}

pub(crate) fn attach(player: u8, claim: Claim, attachment: u32) -> Input {
    Input::Attach(Box::new(Attach {
        origin: connection(attachment),
        identity: Identity(player.into()),
        claim,
        attachment: attachment.into(),
    }))
}

pub(crate) fn open(player: u8, attachment: u32) -> Input {
    attach(player, Claim::Open { nonce: 5 }, attachment)
}

pub(crate) fn resume(player: u8, session: SessionId, attachment: u32) -> Input {
    attach(player, Claim::Resume(session), attachment)
}

pub(crate) fn detach(session: SessionId, attachment: u32, for_good: bool) -> Input {
    Input::Detach {
        session,
        attachment: attachment.into(),
        for_good,
    }
}

pub(crate) fn invocation(reducer: &str, arguments: impl Data) -> Invocation {
    Invocation {
        reducer: reducer.into(),
        arguments: arguments.to_packed().into(),
    }
}

/// A call that follows the one numbered before it, and acknowledges nothing.
pub(crate) fn call(session: SessionId, sequence: u64, invocation: Invocation) -> Call {
    Call {
        session,
        sequence: Sequence(sequence),
        after: Sequence(sequence - 1),
        acknowledged: Sequence(0),
        invocation: Some(invocation),
    }
}

pub(crate) fn act(session: SessionId, sequence: u64, tag: u8) -> Input {
    Input::Call(call(session, sequence, invocation("act", tag)))
}

pub(crate) fn keyed(caller: Identity, key: u128, action: Action) -> Input {
    Input::Keyed(Box::new(Keyed {
        origin: connection(0),
        caller,
        key,
        action,
    }))
}

pub(crate) fn invoke(reducer: &str, arguments: impl Data) -> Action {
    Action::Invoke(invocation(reducer, arguments))
}

pub(crate) fn publish(module: Bytes, ceiling_us: Option<u32>) -> Action {
    Action::Publish {
        module,
        metering: METERING_VERSION,
        ceiling_us,
        destroy: vec![
            "scrap".into(),
            "tree.height".into(),
            upgrade::reuse("tree.years"),
            upgrade::reuse("purse.id"),
        ],
    }
}

#[track_caller]
pub(crate) fn result(answer: Answer) -> Result<Bytes, Failure> {
    match answer {
        Answer::Ran(outcome) => outcome.result,
        answer => panic!("expected it to run, got {answer:?}"),
    }
}

#[track_caller]
pub(crate) fn value(answer: Answer) -> Bytes {
    result(answer).unwrap()
}

#[track_caller]
pub(crate) fn never_runs(answer: Answer) -> ErrorCode {
    match answer {
        Answer::NeverRuns(error) => error.code,
        answer => panic!("expected it never to run, got {answer:?}"),
    }
}
