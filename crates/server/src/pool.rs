//! A few threads that share tasks. The one that slept last wakes first, so that a lone busy world
//! stays on one thread and keeps its caches.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::thread::{self, Thread};

use parking_lot::Mutex;

/// Returns whether it wants another turn, after the tasks that are waiting.
type Task = Box<dyn FnMut() -> bool + Send>;

#[derive(Clone, Default)]
pub(crate) struct Pool(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    tasks: VecDeque<Task>,
    asleep: Vec<Thread>,
}

impl Pool {
    pub(crate) fn start(name: &str, threads: usize, stack_bytes: usize) -> io::Result<Self> {
        let pool = Self::default();
        for _ in 0..threads {
            let (pool, builder) = (pool.clone(), thread::Builder::new());
            let builder = builder.name(name.to_owned()).stack_size(stack_bytes);
            builder.spawn(move || pool.work())?;
        }
        Ok(pool)
    }

    pub(crate) fn submit(&self, task: impl FnMut() -> bool + Send + 'static) {
        let task = Box::new(task);
        let sleeper = {
            let mut state = self.0.lock();
            state.tasks.push_back(task);
            state.asleep.pop()
        };
        sleeper.inspect(|thread| thread.unpark());
    }

    pub(crate) fn waiting(&self) -> usize {
        self.0.lock().tasks.len()
    }

    fn work(&self) {
        let me = thread::current();
        let mut unfinished = None;
        loop {
            let mut state = self.0.lock();
            state.tasks.extend(unfinished.take());
            // Parking may end for no reason, which leaves this thread on the list.
            state.asleep.retain(|thread| thread.id() != me.id());
            if let Some(mut task) = state.tasks.pop_front() {
                drop(state);
                unfinished = task().then_some(task);
            } else {
                state.asleep.push(me.clone());
                drop(state);
                thread::park();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_task_that_never_finishes_starves_no_other() {
        let pool = Pool::start("test", 1, 1 << 20).unwrap();
        let (sender, receiver) = mpsc::channel();
        let busy = sender.clone();
        pool.submit(move || busy.send("busy").is_ok());
        pool.submit(move || sender.send("brief").is_err());
        assert!(receiver.iter().any(|name| name == "brief"));
    }
}
