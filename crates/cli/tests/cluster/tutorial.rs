//! Does what `docs/guide/tutorial.md` says, in an empty folder outside the repository.
//!
//! Its `sh` blocks are run and its `diff` blocks applied. A `text` block is part of what was printed
//! last, and a comment names a scene for the two tabs of `tests/tutorial/tabs.js` to play.
//! A line or an edit that is for the other language is passed over.

use std::env;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::rig::{assert_says, output, repository};

const TUTORIAL: &str = include_str!("../../../../docs/guide/tutorial.md");
const USUAL_ADDRESS: &str = "http://127.0.0.1:8000";
/// A first build has the SDK to compile, perhaps on two busy cores.
const BUILD_PATIENCE: std::time::Duration = std::time::Duration::from_secs(600);

#[derive(Clone, Copy)]
pub(crate) enum Language {
    Rust,
    TypeScript,
}

impl Language {
    /// Whether this line, or the edit that it begins, is for the other language.
    fn skips(self, line: &str) -> bool {
        let endings = match self {
            Self::Rust => [".ts", "# TypeScript"],
            Self::TypeScript => [".rs", "# Rust"],
        };
        endings.iter().any(|it| line.ends_with(it))
    }
}

struct Reader {
    language: Language,
    /// The `PATH` of every command.
    path: OsString,
    tabs: Option<Child>,
    dev: Option<Child>,
    here: PathBuf,
    /// What the last command printed, unless it is `reprise dev` that has the word.
    printed: Option<String>,
    /// How much of what `reprise dev` has printed has been looked at.
    dev_seen: usize,
    home: TempDir,
}

#[test]
fn the_tutorial_leads_from_an_empty_folder_to_two_tabs_that_share_a_changing_world() {
    // Each run is another project, whose module is built apart from the last one's.
    _ = fs::remove_dir_all(Path::new(env!("CARGO_TARGET_TMPDIR")).join("tutorial/modules"));
    let binaries = Path::new(env!("CARGO_BIN_EXE_reprise")).parent().unwrap();
    let path = format!("{}:{}", binaries.display(), env::var("PATH").unwrap());
    follow_tutorial(Language::Rust, path.into());
}

pub(crate) fn follow_tutorial(language: Language, path: OsString) {
    let home = TempDir::new().unwrap();
    let mut reader = Reader {
        language,
        path,
        tabs: None,
        dev: None,
        here: home.path().to_owned(),
        printed: None,
        dev_seen: 0,
        home,
    };
    let mut lines = TUTORIAL.lines();
    while let Some(line) = lines.next() {
        let block = lines.by_ref().take_while(|line| *line != "```");
        match line {
            "```sh" => block.for_each(|command| reader.run(command)),
            "```diff" => reader.edit(&block.collect::<Vec<_>>()),
            "```text" => block.for_each(|words| reader.expect(words)),
            _ => line
                .strip_prefix("<!-- ")
                .into_iter()
                .for_each(|it| reader.play(it)),
        }
    }

    assert!(reader.stop_dev());
    let stopped = output(&mut reader.shell("reprise cluster down --data .reprise/cluster"));
    assert_says(stopped.unwrap(), "stopped 0 of 3 nodes");
}

impl Reader {
    fn shell(&self, line: &str) -> Command {
        let mut command = Command::new("sh");
        command
            .args(["-c", &format!("exec {line}")])
            .current_dir(&self.here);
        // Only the first run of this test has to compile the dependencies.
        let target = Path::new(env!("CARGO_TARGET_TMPDIR")).join("tutorial");
        command
            .env("PATH", &self.path)
            .env("CARGO_TARGET_DIR", target)
            .env("REPRISE_DEV_PORT", "0");
        command
            .env_remove("REPRISE_URL")
            .env_remove("REPRISE_TOKEN")
            .env_remove("REPRISE_WORLD");
        command
    }

    fn run(&mut self, line: &str) {
        if self.language.skips(line) {
            return;
        }
        if let Some(folder) = line.strip_prefix("cd ") {
            self.here.push(folder);
        } else if line == "reprise dev" {
            let log = File::create(self.home.path().join("dev.log")).unwrap();
            let mut command = self.shell(line);
            command.stdout(log.try_clone().unwrap()).stderr(log);
            (self.dev, self.printed) = (Some(command.spawn().unwrap()), None);
        } else {
            let printed = output(&mut self.shell(line));
            self.printed = Some(printed.unwrap_or_else(|error| panic!("{line}: {error}")));
        }
    }

    /// Saves the file once, with all of its changes.
    fn edit(&mut self, diff: &[&str]) {
        if self.language.skips(diff[0]) {
            return;
        }
        let path = self.here.join(diff[0].strip_prefix("--- ").unwrap());
        let mut text = fs::read_to_string(&path).unwrap();
        for hunk in diff[1..].split(|line| *line == "@@") {
            let without = |sign| {
                let kept = hunk.iter().filter(|line| !line.starts_with(sign));
                kept.map(|line| format!("{}\n", &line[1..]))
                    .collect::<String>()
            };
            assert_eq!(text.matches(&without('+')).count(), 1, "{hunk:?}");
            text = text.replace(&without('+'), &without('-'));
        }
        let draft = self.home.path().join("draft");
        fs::write(&draft, text)
            .and_then(|()| fs::rename(draft, path))
            .unwrap();
        self.printed = None;
    }

    fn dev_log(&self) -> String {
        fs::read_to_string(self.home.path().join("dev.log")).unwrap()
    }

    fn expect(&mut self, line: &str) {
        if self.language.skips(line) {
            return;
        }
        let words = line.split(" # ").next().unwrap().trim_end();
        if let Some(printed) = &self.printed {
            return assert_says(printed, words);
        }
        let words = words.trim_end_matches(USUAL_ADDRESS);
        let end = reprise_harness::wait_for(words, BUILD_PATIENCE, || {
            let log = self.dev_log();
            let unseen = &log[self.dev_seen..];
            let end = unseen.find(words).map(|start| start + words.len());
            assert!(end.is_some() || !unseen.contains("error"), "{log}");
            end
        });
        self.dev_seen += end.unwrap();
    }

    fn play(&mut self, comment: &str) {
        let log = self.dev_log();
        let tabs = self.tabs.get_or_insert_with(|| {
            let (_, address) = log.split_once("ready at ").unwrap();
            let mut node = Command::new("node");
            node.arg(repository("tests/tutorial/tabs.js"))
                .args(address.lines().next());
            node.stdin(Stdio::piped())
                .stdout(Stdio::piped())
                .spawn()
                .unwrap()
        });
        let (scene, mut answer) = (comment.trim_end_matches(" -->"), String::new());
        writeln!(tabs.stdin.as_ref().unwrap(), "{scene}").unwrap();
        BufReader::new(tabs.stdout.as_mut().unwrap())
            .read_line(&mut answer)
            .unwrap();
        assert_eq!(answer, "done\n", "{scene}");
    }

    /// Presses Ctrl-C, and says whether it ended well.
    fn stop_dev(&mut self) -> bool {
        self.dev.take().is_some_and(|mut dev| {
            _ = kill_process(Pid::from_child(&dev), Signal::INT);
            dev.wait().is_ok_and(|status| status.success())
        })
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        // Waiting closes its input, at which it closes the browser.
        _ = self.tabs.as_mut().map(Child::wait);
        self.stop_dev();
    }
}
