//! Starting, bounding and ending processes.
#![cfg_attr(not(target_os = "linux"), allow(unused_variables))]

#[cfg(unix)]
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::{env, io};

#[cfg(unix)]
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};

/// How many bytes of addresses this process may reserve, if that is limited.
pub fn address_limit() -> Option<u64> {
    cfg_select! {
        target_os = "linux" => getrlimit(Resource::As).current,
        _ => None,
    }
}

/// How many separate mappings of memory this process may have, if that is limited.
pub fn mapping_limit() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/sys/vm/max_map_count").ok()?;
    text.trim().parse().ok()
}

/// The user that this process acts as. It is 0 on Windows.
pub fn user() -> u32 {
    cfg_select! {
        unix => rustix::process::geteuid().as_raw(),
        _ => 0,
    }
}

/// On Linux this is the program that is running, even if an upgrade has since replaced its file.
pub fn own_program() -> io::Result<PathBuf> {
    let running = PathBuf::from("/proc/self/exe");
    match cfg!(target_os = "linux") && running.exists() {
        true => Ok(running),
        false => env::current_exe(),
    }
}

/// A command that runs [`own_program`] with this first argument.
pub fn own_command(argument: &str) -> io::Result<Command> {
    let mut command = Command::new(own_program()?);
    command.arg(argument);
    #[cfg(unix)]
    command.arg0("reprise");
    Ok(command)
}

/// Gives a child no variable but the one without which Windows cannot load its own libraries.
pub fn clear_environment(command: &mut Command) -> &mut Command {
    let needed = env::var_os("SystemRoot").map(|it| ("SystemRoot", it));
    command.env_clear().envs(needed)
}

/// Puts a child in a process group of its own, so that Ctrl-C at this terminal does not reach it.
pub fn detach(command: &mut Command) -> &mut Command {
    #[cfg(unix)]
    command.process_group(0);
    #[cfg(windows)]
    {
        const CREATE_NEW_PROCESS_GROUP: u32 = 0x200;
        std::os::windows::process::CommandExt::creation_flags(command, CREATE_NEW_PROCESS_GROUP);
    }
    command
}

/// Becomes another program, and returns only if it cannot. On Windows it never can.
pub fn replace_with(command: &mut Command) -> io::Error {
    cfg_select! {
        unix => command.exec(),
        _ => io::Error::other("a process cannot replace itself on this system; start it again"),
    }
}

/// For a child whose work is of use only to the thread that started it. Only Linux can end it early.
pub fn die_with_parent() -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    Ok(())
}

/// Has Linux end this process before any other if memory runs out.
pub fn die_first_without_memory() {
    #[cfg(target_os = "linux")]
    drop(std::fs::write("/proc/self/oom_score_adj", "1000"));
}

/// Adds to this process's niceness, which ends at 19. On Windows it does nothing.
pub fn lower_priority(niceness: i32) -> io::Result<()> {
    #[cfg(unix)]
    rustix::process::nice(niceness)?;
    Ok(())
}

/// Keeps a crash from filling the disk.
pub fn forbid_core_dumps() -> io::Result<()> {
    #[cfg(unix)]
    lower(Resource::Core, 0)?;
    Ok(())
}

/// Past this, the process ends with [`Death::OutOfTime`]. Windows sets no bound.
pub fn limit_processor_time(seconds: u64) -> io::Result<()> {
    #[cfg(unix)]
    lower(Resource::Cpu, seconds)?;
    Ok(())
}

/// Only Linux sets this bound. macOS refuses any that is below the hundreds of gigabytes that a new process has mapped.
pub fn limit_memory(bytes: u64) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    lower(Resource::Data, bytes)?;
    Ok(())
}

#[cfg(unix)]
fn lower(resource: Resource, to: u64) -> io::Result<()> {
    let Rlimit { current, maximum } = getrlimit(resource);
    let current = Some(current.map_or(to, |it| it.min(to)));
    Ok(setrlimit(resource, Rlimit { current, maximum })?)
}

/// Raises the soft limit on open files to the hard one, which is the operator's to set.
pub fn raise_file_limit() -> io::Result<()> {
    #[cfg(unix)]
    {
        /// macOS reports no hard limit, and then refuses a soft one beyond this.
        const OPEN_MAX: u64 = 10_240;
        let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
        let current = maximum.or(current.map(|it| it.max(OPEN_MAX)));
        setrlimit(Resource::Nofile, Rlimit { current, maximum })?;
    }
    Ok(())
}

/// How many files this process may have open.
pub fn file_limit() -> usize {
    cfg_select! {
        unix => getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize),
        _ => usize::MAX,
    }
}

/// How another process is ended.
#[derive(Clone, Copy)]
pub enum Stop {
    /// It may finish what it is doing. Windows cannot ask that of a process, and kills it.
    Ask,
    /// It ends at once.
    Kill,
}

/// Ends the process that has this id, and does not wait for it.
pub fn stop(id: u32, how: Stop) -> io::Result<()> {
    cfg_select! {
        unix => {
            let id = i32::try_from(id).ok().and_then(Pid::from_raw);
            let signal = match how {
                Stop::Ask => Signal::TERM,
                Stop::Kill => Signal::KILL,
            };
            Ok(kill_process(id.ok_or(io::ErrorKind::InvalidInput)?, signal)?)
        }
        _ => {
            let ended = Command::new("taskkill").args(["/F", "/PID", &id.to_string()]).output()?;
            match ended.status.success() {
                true => Ok(()),
                false => Err(io::Error::other(String::from_utf8_lossy(&ended.stderr))),
            }
        }
    }
}

/// Why the system ended a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Death {
    /// It passed the bound of [`limit_processor_time`].
    OutOfTime,
    /// It gave up, as a program in Rust does when it is refused memory.
    Aborted,
    /// Something outside it killed it.
    Killed,
    /// It met any other fault or signal.
    Crashed,
}

impl Death {
    /// It is `None` if the process exited by itself.
    pub fn of(status: ExitStatus) -> Option<Self> {
        cfg_select! {
            unix => status.signal().map(|signal| match signal {
                libc::SIGXCPU => Self::OutOfTime,
                libc::SIGABRT => Self::Aborted,
                libc::SIGKILL => Self::Killed,
                _ => Self::Crashed,
            }),
            // Windows gives the code of the exception, whose highest bit is set.
            _ => status.code().is_some_and(i32::is_negative).then_some(Self::Crashed),
        }
    }
}
