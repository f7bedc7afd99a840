//! The slow disk: `slow_flush.c`, compiled when it is wanted and preloaded into each node.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::Result;

use crate::run;

/// A disk whose flushes can be slowed and stalled.
#[derive(Debug)]
pub struct SlowDisk {
    library: PathBuf,
    stall: PathBuf,
    full: PathBuf,
    flush: Duration,
}

impl SlowDisk {
    /// Compiles it in `folder`. Every flush will take at least `flush`.
    pub fn build(folder: &Path, flush: Duration) -> Result<Self> {
        let (source, library) = (folder.join("slow_flush.c"), folder.join("slow_flush.so"));
        fs::write(&source, include_str!("../slow_flush.c"))?;
        let mut compiler = Command::new("cc");
        compiler.args(["-O2", "-shared", "-fPIC"]).arg(source);
        run(compiler.arg("-o").arg(&library).arg("-ldl"))?;

        Ok(Self {
            library,
            stall: folder.join("stall"),
            full: folder.join("full"),
            flush,
        })
    }

    /// Puts a command, and whatever it starts, on this disk.
    pub fn mount(&self, command: &mut Command) {
        command.env("LD_PRELOAD", &self.library);
        command.env("FLUSH_US", self.flush.as_micros().to_string());
        command.env("FLUSH_STALL", &self.stall);
        command.env("DISK_FULL", &self.full);
    }

    /// While this file exists, none of the process's flushes starts.
    pub fn stall_file(&self, pid: u32) -> PathBuf {
        self.stall.with_extension(pid.to_string())
    }

    /// While this file exists, the process's data files cannot grow.
    pub fn full_file(&self, pid: u32) -> PathBuf {
        self.full.with_extension(pid.to_string())
    }
}
