//! Holding processes to some of the machine's cores, as machines of their own would.

use anyhow::{Result, anyhow};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The numbers of the cores that this thread may run on.
pub fn allowed_cores() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok(Vec::from_iter(
        (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)),
    ))
}

/// Holds this thread to these cores, and with it every thread and process that it starts from now on.
pub fn keep_to_cores(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}

/// Runs `start` so that what it starts is held to these cores. With none, it inherits this thread's.
pub(crate) fn start_on<T: Send>(
    cores: &[usize],
    start: impl FnOnce() -> Result<T> + Send,
) -> Result<T> {
    if cores.is_empty() {
        return start();
    }
    let confined = || keep_to_cores(cores).and_then(|()| start());
    let started = std::thread::scope(|scope| scope.spawn(confined).join());
    started.map_err(|_| anyhow!("the thread that starts a process panicked"))?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_started_on_some_cores_is_held_to_them_and_its_starter_is_not() {
        let all = allowed_cores().unwrap();
        let child = || std::thread::spawn(allowed_cores).join().unwrap();

        assert_eq!(start_on(&all[..1], child).unwrap(), all[..1]);
        assert_eq!(allowed_cores().unwrap(), all);
    }
}
