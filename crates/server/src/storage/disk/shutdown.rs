//! Whether the mark will outlive this process. A wrong guess costs no data, but may cost a world some time.

use std::path::Path;
use std::process::{Command, Stdio};
use std::{process, thread};

use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::limits::NOTE_TIMEOUT;

/// Ids up to this one are a container's main process, or started by its init. On a machine the kernel has them.
const FIRST_PROCESSES: u32 = 16;

/// Whether the node is a container's main process, or the machine is shutting down.
pub(crate) async fn is_mark_about_to_go() -> bool {
    if process::id() <= FIRST_PROCESSES {
        return true;
    }
    // The process does not wait for a thread as it exits, as it would for a blocking task.
    let (sender, answer) = oneshot::channel();
    _ = crate::spawn_detached(thread::Builder::new(), || {
        _ = sender.send(is_systemd_stopping())
    });
    matches!(timeout(NOTE_TIMEOUT, answer).await, Ok(Ok(true)))
}

fn is_systemd_stopping() -> bool {
    let mut command = Command::new("systemctl");
    command.arg("is-system-running").stdin(Stdio::null());
    Path::new("/run/systemd/system").exists()
        && command
            .output()
            .is_ok_and(|it| it.stdout.trim_ascii() == b"stopping")
}
