//! Whether this virtual machine has been restored from a snapshot, which brings back the mark and the process too.
//!
//! Linux passes on two signs of that. A hypervisor that has a *vmclock* device changes a counter in it before the
//! machine runs again, so a look never misses a restore. Others have only a generation id, which the kernel keeps to
//! itself. It logs a line when that changes, a moment after the machine has resumed.

use std::fs::File;
use std::io::{self, ErrorKind, IsTerminal, Read};
use std::path::PathBuf;

use reprise_os::fs::{FileExt, open_device};

/// As in `linux/vmclock-abi.h`. Its numbers are little-endian.
const MAGIC: &[u8] = b"VCLK";
const DISRUPTION_MARKER_AT: usize = 16;
const FLAGS_AT: usize = 24;
const GENERATION_COUNTER_AT: usize = 104;
const HAS_GENERATION_COUNTER: u64 = 1 << 8;

const RESTORED: &str = "random: crng reseeded due to virtual machine fork";
/// The kernel gives one record for each read, and none to a buffer that is too small.
const RECORD_BYTES: usize = 8192;

/// Where a machine shows that it has been restored. The first that can be read is used.
#[derive(Clone)]
pub struct RestoreSigns {
    /// Usually `/dev/vmclock0`.
    pub vmclock: PathBuf,
    /// Usually `/dev/kmsg`.
    pub kernel_log: PathBuf,
    /// The operator's word that no sign is needed. One that can be read is still heeded.
    pub is_never_restored: bool,
}

pub(crate) struct Generation {
    source: Source,
    /// As the process found it. It is 0 if there is no sign of any restore.
    first: u64,
}

enum Source {
    Vmclock(File),
    KernelLog { file: File, buffer: Vec<u8> },
    Needless,
    None,
}

impl Generation {
    pub(crate) fn watch(signs: &RestoreSigns) -> Self {
        let start = |mut source: Source| {
            let first = source.read()?.unwrap_or(0);
            Ok(Self { source, first })
        };
        let vmclock = open_device(&signs.vmclock).map(Source::Vmclock);
        let vmclock = vmclock.and_then(start).inspect_err(|error| {
            if error.kind() != ErrorKind::NotFound {
                let path = signs.vmclock.display();
                tracing::warn!("cannot read {path}, which would show a restore: {error}");
            }
        });
        let kernel_log = |_| {
            let (file, buffer) = (open_device(&signs.kernel_log)?, vec![0; RECORD_BYTES]);
            // Some containers link it to their console, whose input a read would take away.
            if file.is_terminal() {
                return Err(ErrorKind::Unsupported.into());
            }
            start(Source::KernelLog { file, buffer })
        };
        vmclock.or_else(kernel_log).unwrap_or_else(|error| {
            if signs.is_never_restored {
                return Self { source: Source::Needless, first: 0 };
            }
            tracing::warn!(
                event = "restore_signs",
                "nothing would show if this machine were restored with its memory: it has no {} that \
                 can be read, and {} gives: {error}",
                signs.vmclock.display(),
                signs.kernel_log.display(),
            );
            Self {
                source: Source::None,
                first: 0,
            }
        })
    }

    /// Whether the node can read either sign, or needs neither.
    pub(crate) fn can_see_restores(&self) -> bool {
        !matches!(self.source, Source::None)
    }

    pub(crate) fn first(&self) -> u64 {
        self.first
    }

    pub(crate) fn has_changed(&mut self) -> io::Result<bool> {
        Ok(self.source.read()?.is_some_and(|it| it != self.first))
    }
}

impl Source {
    /// `None` if there is nothing new to say.
    fn read(&mut self) -> io::Result<Option<u64>> {
        match self {
            Self::Vmclock(file) => read_vmclock(file).map(Some),
            Self::KernelLog { file, buffer } => last_restore(file, buffer),
            Self::Needless | Self::None => Ok(None),
        }
    }
}

/// An early device has only the marker, which a live migration changes as well.
fn read_vmclock(file: &File) -> io::Result<u64> {
    let mut page = [0; GENERATION_COUNTER_AT + 8];
    file.read_exact_at(&mut page, 0)?;
    if !page.starts_with(MAGIC) {
        return Err(io::Error::other("it is not a vmclock device"));
    }
    let word =
        |at: usize| u64::from_le_bytes(*page[at..].first_chunk().expect("it is in the page"));
    Ok(match word(FLAGS_AT) & HAS_GENERATION_COUNTER {
        0 => word(DISRUPTION_MARKER_AT),
        _ => word(GENERATION_COUNTER_AT),
    })
}

/// The number of the last record that tells of one, among those that have not been read yet.
fn last_restore(file: &mut File, buffer: &mut [u8]) -> io::Result<Option<u64>> {
    let mut last = None;
    loop {
        let length = match file.read(buffer) {
            Ok(0) => return Ok(last),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(last),
            // Older records have been overwritten, and the next read gives the first that is left.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => continue,
            length => length?,
        };
        let text = String::from_utf8_lossy(&buffer[..length]);
        let records = text.lines().filter_map(|it| it.split_once(';'));
        let restores = records.filter(|&(_, words)| words == RESTORED);
        let numbers = restores.filter_map(|(head, _)| head.split(',').nth(1)?.parse().ok());
        last = numbers.max().or(last);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_terminal_is_not_read_as_the_kernels_log() {
        let signs = RestoreSigns {
            vmclock: "/nonexistent".into(),
            kernel_log: "/dev/ptmx".into(),
            is_never_restored: false,
        };
        assert!(matches!(Generation::watch(&signs).source, Source::None));
    }
}
