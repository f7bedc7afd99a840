//! A virtual machine that is restored with its memory. Files take the place of the devices that tell of that.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;

use tempfile::TempDir;

use crate::forgetting::{WORLDS, assert_no_service, only_b_remembers};
use crate::rig::{Crowd, Stage, assert_says, find, repository, wait_until};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const DISRUPTION_MARKER_AT: u64 = 16;
const FLAGS_AT: u64 = 24;
const GENERATION_COUNTER_AT: u64 = 104;

#[derive(Clone, Copy, PartialEq)]
enum Sign {
    Counter,
    /// The device is from before it had a counter.
    Marker,
    KernelLog,
}

/// Node a's.
struct Hypervisor {
    sign: Sign,
    file: File,
    _folder: TempDir,
}

impl Hypervisor {
    fn with_stage(sign: Sign) -> (Self, Stage) {
        let folder = TempDir::new().unwrap();
        let [vmclock, kernel_log] = ["vmclock", "kmsg"].map(|it| folder.path().join(it));
        let is_device = sign != Sign::KernelLog;
        let mut file = File::create(if is_device { &vmclock } else { &kernel_log }).unwrap();
        if is_device {
            file.write_all(b"VCLK").unwrap();
            file.set_len(4096).unwrap();
            let flags = u64::from(sign == Sign::Counter) << 8;
            file.write_all_at(&flags.to_le_bytes(), FLAGS_AT).unwrap();
        }

        let mut stage = Stage::start("mischief", &WORLDS, &[]);
        stage.kill(A).unwrap();
        stage.set_variable(A, "REPRISE_VMCLOCK", vmclock.to_str().unwrap());
        stage.set_variable(A, "REPRISE_KERNEL_LOG", kernel_log.to_str().unwrap());
        stage.restart(A).unwrap();
        stage.settle();
        let _folder = folder;
        (
            Self {
                sign,
                file,
                _folder,
            },
            stage,
        )
    }

    fn tell_of_restore(&self) {
        match self.sign {
            Sign::Counter => self.file.write_all_at(&[1], GENERATION_COUNTER_AT),
            Sign::Marker => self.file.write_all_at(&[1], DISRUPTION_MARKER_AT),
            Sign::KernelLog => (&self.file)
                .write_all(b"5,812,90210,-;random: crng reseeded due to virtual machine fork\n"),
        }
        .unwrap();
    }

    fn tell_of_something_else(&self) {
        match self.sign {
            // A live migration.
            Sign::Counter => self.file.write_all_at(&[1], DISRUPTION_MARKER_AT),
            Sign::Marker => self.file.write_all_at(&[1], FLAGS_AT),
            Sign::KernelLog => (&self.file).write_all(b"5,811,90200,-;random: crng init done\n"),
        }
        .unwrap();
    }
}

/// What node a has logged since it started itself again. It may have said the same at an earlier start.
fn log_of_new_process(stage: &Stage) -> Option<String> {
    let log = stage.log(A).unwrap();
    let (_, since) = log.split_once("has been restored")?;
    Some(since.split_once("listening for clients")?.1.to_owned())
}

#[test]
fn a_mark_that_comes_back_with_the_machines_memory_vouches_for_nothing() {
    for sign in [Sign::Counter, Sign::KernelLog] {
        let (hypervisor, mut stage) = Hypervisor::with_stage(sign);
        stage.kill(A).unwrap();
        let mark = stage.mark(A).unwrap().to_owned();
        let (data, marked) = (stage.back_up(A).unwrap(), fs::read(&mark).unwrap());
        stage.restart(A).unwrap();
        stage.settle();

        only_b_remembers(&mut stage, |stage| {
            stage.restore(A, &data).unwrap();
            fs::write(&mark, &marked).unwrap();
            hypervisor.tell_of_restore();
        });
    }
}

#[test]
fn a_process_that_comes_back_with_it_votes_no_more_and_starts_again() {
    for sign in [Sign::Counter, Sign::Marker, Sign::KernelLog] {
        let (hypervisor, mut stage) = Hypervisor::with_stage(sign);
        hypervisor.tell_of_something_else();
        let acknowledged = Crowd::gather(&stage).disperse();
        assert!(!stage.log(A).unwrap().contains("has been restored"));

        stage.pause(A).unwrap();
        stage.kill(B).unwrap();
        hypervisor.tell_of_restore();
        stage.resume(A).unwrap();

        wait_until("node a to say what it waits for", || {
            log_of_new_process(&stage)
                .is_some_and(|it| it.contains("without node b, which is out of reach"))
        });
        assert_no_service(&stage, &[A]);
        crate::forgetting::assert_only_local_reads(&stage, C);
        stage.restart(B).unwrap();
        acknowledged.assert_kept(&stage);
    }
}

#[test]
fn a_node_that_can_read_neither_sign_rings_an_alarm() {
    let (_hypervisor, mut stage) = Hypervisor::with_stage(Sign::KernelLog);
    let page = |stage: &Stage| find("the metrics", || stage.metrics(A, &stage.token).ok());
    assert_says(page(&stage), "reprise_restore_detection 1");

    stage.kill(A).unwrap();
    stage.set_variable(A, "REPRISE_KERNEL_LOG", "/nonexistent/kmsg");
    stage.restart(A).unwrap();

    assert_says(page(&stage), "reprise_restore_detection 0");
    let log = stage.log(A).unwrap();
    let line = log.lines().rfind(|it| it.contains("/nonexistent/kmsg"));
    assert_says(line.unwrap(), "WARN");
}

/// A service's user has a capability only if it is both within the bounds and ambient.
#[test]
fn the_shipped_unit_may_read_the_kernels_log() {
    let unit = fs::read_to_string(repository("deploy/reprise.service")).unwrap();
    for setting in ["AmbientCapabilities=", "CapabilityBoundingSet="] {
        let values = unit.lines().filter_map(|it| it.strip_prefix(setting));
        assert_eq!(Vec::from_iter(values), ["CAP_SYSLOG"]);
    }
}

#[test]
fn a_process_starts_again_though_its_binary_has_been_replaced() {
    let (hypervisor, mut stage) = Hypervisor::with_stage(Sign::Counter);
    let binary = std::path::Path::new(env!("CARGO_BIN_EXE_reprise"));
    let folder = TempDir::new_in(binary.parent().unwrap()).unwrap();
    let installed = folder.path().join("reprise");
    fs::hard_link(binary, &installed).unwrap();
    stage.terminate(A).unwrap();
    stage.set_binary(A, &installed);
    stage.restart(A).unwrap();
    stage.wait_until_ready(A);

    fs::remove_file(&installed).unwrap();
    fs::hard_link(binary, &installed).unwrap();
    hypervisor.tell_of_restore();

    wait_until("the node to start again", || {
        let log = stage.log(A).unwrap();
        assert!(!log.contains("cannot start again"), "{log}");
        log_of_new_process(&stage).is_some()
    });
    stage.wait_until_ready(A);
}
