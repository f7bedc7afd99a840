//! A process that runs one of the other clients on a fake clock, over fake sockets.

#![allow(clippy::disallowed_types, reason = "it builds and runs other programs")]

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::sync::{Arc, LazyLock};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reprise_client::LinkId;
use reprise_types::protocol::{ClientMessage, ServerMessage};
use reprise_types::{Moment, Reducer, RequestId, Trigger, Type, wire};

use crate::recorder::{Input, Recording, SEED};
use crate::stage::sail;
use crate::trace::{Trace, real_url};

/// More than any scenario draws.
const LOTS: usize = 8000;

fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../..")
        .join(path)
}

/// The folder with both replayers. They are built once in a run, by whichever test comes first.
static BUILT: LazyLock<PathBuf> = LazyLock::new(|| {
    let run = std::env::var("NEXTEST_RUN_ID").unwrap_or_else(|_| std::process::id().to_string());
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join("replayers");
    fs::create_dir_all(&folder).unwrap();
    let lock = File::create(folder.join("lock")).unwrap();
    lock.lock().unwrap();
    if fs::read_to_string(folder.join("run")).ok() != Some(run.clone()) {
        let build =
            |command: &mut Command| assert!(command.status().unwrap().success(), "{command:?}");
        build(
            Command::new(repository("node_modules/.bin/esbuild"))
                .arg(repository("tests/conformance/typescript/replay.ts"))
                .args([
                    "--bundle",
                    "--platform=node",
                    "--format=esm",
                    "--log-level=warning",
                ])
                .arg(format!("--outfile={}", folder.join("replay.mjs").display())),
        );
        build(
            Command::new("mcs")
                .current_dir(repository("sdk/csharp/src"))
                .args(["-langversion:7", "-recurse:*.cs"])
                .arg(format!("-out:{}", folder.join("Replay.exe").display()))
                .arg(repository("tests/conformance/csharp/Replay.cs")),
        );
        fs::write(folder.join("run"), run).unwrap();
    }
    folder
});

pub(crate) struct Replayer {
    process: Child,
    input: BufWriter<ChildStdin>,
    output: BufReader<ChildStdout>,
    trace: Trace,
    /// For each socket, the client's own numbers for the changes of view, and the queries, that it has not had answers to.
    requests: BTreeMap<(String, bool), VecDeque<RequestId>>,
}

impl Replayer {
    pub(crate) fn typescript() -> Self {
        Self::start(Command::new("node").arg(BUILT.join("replay.mjs")))
    }

    pub(crate) fn csharp() -> Self {
        Self::start(Command::new("mono").arg(BUILT.join("Replay.exe")))
    }

    fn start(command: &mut Command) -> Self {
        let mut process = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        Self {
            input: BufWriter::new(process.stdin.take().unwrap()),
            output: BufReader::new(process.stdout.take().unwrap()),
            process,
            trace: Trace::default(),
            requests: BTreeMap::new(),
        }
    }

    pub(crate) fn play(mut self, recording: &Recording) -> Trace {
        // These are what the core drew, to choose among nodes and to spread its back-offs.
        let mut random = ChaCha8Rng::seed_from_u64(!SEED);
        let lots = (0..LOTS).map(|_| random.random::<f64>().to_string());
        self.tell(&format!("lots {}", Vec::from_iter(lots).join(",")));
        let urls = recording.nodes.iter().map(|it| real_url(it));
        self.tell(&format!("start {}", Vec::from_iter(urls).join(",")));

        for input in &recording.inputs {
            let millis = |at: &Moment| at.0 / 1000;
            let line = match input {
                Input::Wait(until) => format!("wait {}", millis(until)),
                Input::Pause(until) => format!("pause {}", millis(until)),
                Input::Wake => "wake".to_owned(),
                Input::Opened(link) => format!("opened {}", link.0),
                Input::Frame(link, frame) => {
                    format!("frame {} {}", link.0, self.translate(*link, frame))
                }
                Input::Progress(link) => format!("progress {}", link.0),
                Input::Closed(link) => format!("closed {}", link.0),
                Input::Call(deadline) => format!("call {}", deadline.as_ref().map_or(-1, millis)),
                Input::View(queries) => format!("view {}", queries.join(",")),
                Input::Query(sql) => format!("query {sql}"),
                Input::Close => "close".to_owned(),
            };
            self.tell(&line);
        }
        self.catch_up();
        std::mem::take(&mut self.trace)
    }

    fn tell(&mut self, line: &str) {
        writeln!(self.input, "{line}").unwrap();
    }

    fn catch_up(&mut self) {
        self.tell("report");
        self.input.flush().unwrap();
        for line in (&mut self.output).lines().map(Result::unwrap) {
            let [millis, subject, what] = Vec::from_iter(line.splitn(3, ' '))[..] else {
                return assert_eq!(line, "done");
            };
            let millis = millis.parse().unwrap();
            let Some(frame) = what.strip_prefix("send ") else {
                self.trace.note(millis, subject, what);
                continue;
            };
            for message in self
                .trace
                .sent(millis, subject, &hex::decode(frame).unwrap())
            {
                let (is_query, request) = match message {
                    ClientMessage::Subscribe(it) | ClientMessage::Resubscribe(it, _) => {
                        (false, it.request)
                    }
                    ClientMessage::Query { request, .. } => (true, request),
                    _ => continue,
                };
                self.requests
                    .entry((subject.to_owned(), is_query))
                    .or_default()
                    .push_back(request);
            }
        }
        panic!("the replayer has ended");
    }

    /// The frame that this client would have been sent, in hexadecimal.
    fn translate(&mut self, link: LinkId, mut frame: &[u8]) -> String {
        let mut translated = Vec::new();
        while !frame.is_empty() {
            let mut message = wire::take(&mut frame).unwrap();
            match &mut message {
                ServerMessage::Subscribed { request, .. } => {
                    *request = self.next_request(link, false)
                }
                ServerMessage::Rows { request, .. } => *request = self.next_request(link, true),
                ServerMessage::Nodes(urls) => urls.iter_mut().for_each(|it| *it = real_url(it)),
                ServerMessage::Welcome(welcome) => {
                    welcome.nodes.iter_mut().for_each(|it| *it = real_url(it));
                    Arc::make_mut(&mut welcome.schema).reducers.push(Reducer {
                        name: sail().reducer,
                        trigger: Trigger::Anyone,
                        parameters: Vec::new(),
                        returns: Type::UNIT,
                        budget_us: None,
                    });
                }
                _ => {}
            }
            wire::write(&mut translated, &message);
        }
        hex::encode(translated)
    }

    /// If the client has not asked, its trace will show that.
    fn next_request(&mut self, link: LinkId, is_query: bool) -> RequestId {
        self.catch_up();
        let asked = self
            .requests
            .entry((link.0.to_string(), is_query))
            .or_default();
        asked.pop_front().unwrap_or(RequestId(0))
    }
}

impl Drop for Replayer {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
