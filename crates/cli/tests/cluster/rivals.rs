//! A lone founder that is put back from an image, and takes on another node than it did before.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use reprise_harness::Cluster;
use reprise_types::membership::{Configuration, EntryId, Growth};
use reprise_types::{LogIndex, WorldId};
use reprise_wal::{Entry, File, Folder, Log, LogOptions, Record, RecordBody};
use serde_json::{Value as Json, json};

use crate::rig::{Newcomer, Stage, assert_says, output, wait_until};
use crate::seats::{NO_REPAIRS, NOTES, WORLD, join, wait_for_seats, write};

const A: usize = 0;
const ADVICE: &str = "Choose one, stop every node, move aside the data folders of the other";

struct Parted {
    stage: Stage,
    /// Those that joined at first, and what they acknowledged.
    first: (Vec<Newcomer>, Json),
    /// The one that joined after the founder was put back, and has the id of the first of those.
    second: (Newcomer, Json),
}

/// Lets the histories meet, sees that every node stops and says why, and switches them all off.
fn parted(names: &[&str]) -> Parted {
    let mut stage = Stage::fleet(1, &[WORLD], &[], NO_REPAIRS);
    write(&stage, "alone");
    stage.kill(A).unwrap();
    let image = stage.back_up(A).unwrap();
    stage.restart(A).unwrap();
    let mut first = Vec::from_iter(names.iter().map(|name| join(&stage, name)));
    wait_for_seats(&stage, 1 + names.len());
    write(&stage, "together");
    let together = stage.rows(NOTES);

    first.iter_mut().for_each(Newcomer::kill);
    stage.kill(A).unwrap();
    stage.restore(A, &image).unwrap();
    stage.erase_mark(A).unwrap();
    stage.restart(A).unwrap();
    let mut d = join(&stage, "d");
    wait_for_seats(&stage, 2);
    write(&stage, "astray");
    let astray = stage.rows(NOTES);
    first.iter_mut().for_each(Newcomer::restart);

    wait_until("the founder to stop", || {
        stage.log(A).unwrap().contains(ADVICE)
    });
    assert_says(stage.log(A).unwrap(), "This node's has the voters a, d");
    for node in first.iter().chain([&d]) {
        wait_until("every other node to stop", || node.log().contains(ADVICE));
    }
    for api in first.iter().chain([&d]).map(|it| &it.api).chain([&**stage]) {
        wait_until("its status to say so", || {
            let status = api.status(0, WORLD);
            status.is_ok_and(|it| it["role"] == "stopped" && it.to_string().contains(ADVICE))
        });
        let metrics = api.metrics(0, &api.token).unwrap();
        let is_alarm = |it: &str| it.contains("role=\"stopped\"") && it.ends_with(" 1");
        assert!(metrics.lines().any(is_alarm), "{metrics}");
    }
    assert!(
        stage
            .sql(A, WORLD, NOTES)
            .and_then(|it| it.success())
            .is_err()
    );

    stage.kill(A).unwrap();
    first.iter_mut().chain([&mut d]).for_each(Newcomer::kill);
    Parted {
        stage,
        first: (first, together),
        second: (d, astray),
    }
}

fn rejoin_empty(node: &mut Newcomer) {
    let folder = node.folder.path();
    fs::rename(folder.join("data"), folder.join("aside")).unwrap();
    node.restart();
}

/// The world may settle on any three of the nodes.
fn goes_on_from<'a>(notes: &Json, stage: &'a Stage, nodes: impl Iterator<Item = &'a Newcomer>) {
    let apis = Vec::from_iter(nodes.map(|it| &it.api).chain([&***stage]));
    wait_for_seats(stage, 3);
    wait_until("three nodes to have the notes", || {
        let answers = apis.iter().map(|it| it.sql(0, WORLD, NOTES)?.success());
        let rows = Vec::from_iter(answers.flatten().map(|mut it| it["rows"].take()));
        assert!(rows.iter().all(|it| it == notes), "{rows:?}");
        rows.len() >= 3
    });
    let (path, again) = (
        format!("worlds/{WORLD}/call/write"),
        json!({"text": "again"}),
    );
    wait_until("a write", || {
        let body = again.to_string().into_bytes();
        let mut answers = apis
            .iter()
            .map(|it| it.http(0, "POST", &path, &it.token, &body));
        answers.any(|it| it.is_ok_and(|it| it.status == 200))
    });
}

fn the_first_is_kept(names: &[&str]) {
    let Parted {
        mut stage,
        first: (mut first, notes),
        second: (mut d, _),
    } = parted(names);

    stage.wipe(A).unwrap();
    first.iter_mut().for_each(Newcomer::restart);
    wait_until("node a to vote", || {
        if stage.pid(A).is_err() || stage.has_died(A).unwrap() {
            stage.launch(A, &[]).unwrap();
        }
        stage.status(A, WORLD).is_ok_and(|it| it["votes"] == true)
    });
    rejoin_empty(&mut d);

    goes_on_from(&notes, &stage, first.iter().chain([&d]));
}

#[test]
fn two_histories_stop_when_they_meet_and_the_first_can_be_kept() {
    the_first_is_kept(&["b", "c"]);
}

#[test]
fn they_do_even_if_they_meet_only_under_one_id() {
    the_first_is_kept(&["b"]);
}

#[test]
fn the_second_can_be_kept_instead() {
    let Parted {
        mut stage,
        first: (mut first, _),
        second: (mut d, notes),
    } = parted(&["b", "c"]);

    d.restart();
    stage.restart(A).unwrap();
    first.iter_mut().for_each(rejoin_empty);

    goes_on_from(&notes, &stage, first.iter().chain([&d]));
}

/// A confined reader is trusted with the log of its worlds, and can leave this on a voter's disk.
#[test]
fn two_histories_of_one_world_stop_no_other() {
    const OTHER: &str = "elm";
    let archive = tempfile::TempDir::new().unwrap();
    let place = archive.path().to_str().unwrap();
    let setting = format!("--env=REPRISE_ARCHIVE={place}");
    let stage = Stage::fleet(1, &[WORLD, OTHER], &[&setting], NO_REPAIRS);
    let flags = [
        "--survey-interval-ms=200",
        "--gateways=1",
        "--archive",
        place,
    ];
    let [mut b, c] = ["b", "c"].map(|name| Newcomer::join(&stage, name, &flags));
    wait_for_seats(&stage, 3);
    write(&stage, "together");
    let notes = stage.rows(NOTES);
    stage.wait_for_archive();
    b.kill();
    forge_growth(&b.folder.path().join("data"));
    b.restart();

    let apis = [&**stage, &b.api, &c.api];
    for api in apis {
        wait_until("the world to stop", || {
            api.status(0, WORLD).is_ok_and(|it| it["role"] == "stopped")
        });
    }
    let is_written = |api: &&Cluster, world: &str| {
        let (path, body) = (format!("worlds/{world}/call/write"), br#"{"text": "on"}"#);
        (api.http(0, "POST", &path, &api.token, body)).is_ok_and(|it| it.status == 200)
    };
    for api in &apis {
        wait_until("a write to the other", || is_written(api, OTHER));
        assert_says(
            api.status(0, WORLD).unwrap().to_string(),
            "this world has two histories",
        );
    }
    assert!(!is_written(&apis[0], WORLD));
    for api in &apis {
        let answer = api.sql(0, WORLD, NOTES).and_then(|it| it.success());
        assert!(answer.is_err(), "{answer:?}");
    }

    let delete = ["world", "delete", WORLD, "--yes", "--force"];
    wait_until("the deletion", || {
        output(stage.command().args(delete)).is_ok() || stage.listed_worlds().len() == 1
    });
    assert_eq!(stage.listed_worlds().len(), 1);
    wait_until("a write to the other", || is_written(&apis[1], OTHER));

    let restore = ["restore", "--world", WORLD, "--archive", place];
    output(stage.command().args(restore)).unwrap();
    goes_on_from(&notes, &stage, [&b, &c].into_iter());
}

/// Gives the first world's copy a later configuration, which has another growth.
fn forge_growth(data: &Path) {
    let folder = Arc::new(PlainFolder(data.to_owned()));
    let (owner, _) = Log::inspect(&*folder).unwrap().unwrap();
    let (mut log, recovered) = Log::open(folder, None, owner, LogOptions::new(7)).unwrap();
    let mut worlds = recovered.worlds.into_iter();
    let (world, copy) = worlds.find(|it| it.0 != WorldId::DIRECTORY).unwrap();
    let (epoch, first) = (
        copy.hard_state.epoch,
        LogIndex(copy.base.0.0 + copy.entries.len() as u64 + 1),
    );
    let forged = Configuration {
        at: EntryId {
            epoch,
            index: first,
        },
        growth: Some(Growth { era: 0, id: 1 }),
        ..copy.configuration
    };
    let entries = vec![Entry::sealed(epoch, &forged.to_entry())];
    let bodies = [
        RecordBody::Entries { first, entries },
        RecordBody::Commit(first),
    ];
    log.append(bodies.map(|body| Record { world, body }).into());
    log.sync().unwrap();
}

/// Nothing here has to outlive a power cut.
pub(crate) struct PlainFolder(pub(crate) PathBuf);
struct PlainFile(fs::File);

impl Folder for PlainFolder {
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        fs::write(self.0.join(name), [])?;
        self.open(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let file = (fs::File::options().read(true).write(true)).open(self.0.join(name))?;
        Ok(Box::new(PlainFile(file)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let names = fs::read_dir(&self.0)?.map(|it| Ok(it?.file_name().display().to_string()));
        names.collect()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.0.join(from), self.0.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.0.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl File for PlainFile {
    fn len(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
