//! Shares the work of recovery among threads. A node has nothing else to do until its log is open.

use std::sync::mpsc;
use std::thread;

/// Gives `consume` the result of `work` on each item, in order. With one thread, none is started.
pub(super) fn map<T: Sync, U: Send, R>(
    threads: usize,
    items: &[T],
    work: impl Fn(&T) -> U + Sync,
    consume: impl FnOnce(&mut dyn Iterator<Item = U>) -> R,
) -> R {
    let (threads, work) = (threads.min(items.len()), &work);
    if threads <= 1 {
        return consume(&mut items.iter().map(work));
    }
    thread::scope(|scope| {
        let start = |first| {
            let (sender, results) = mpsc::sync_channel(1);
            let mut share = items[first..].iter().step_by(threads);
            scope.spawn(move || share.all(|it| sender.send(work(it)).is_ok()));
            results
        };
        let workers = Vec::from_iter((0..threads).map(start));
        let turns = workers.iter().cycle().take(items.len());
        consume(&mut turns.map(|it| it.recv().expect("no worker panics")))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn results_come_in_order_and_need_not_all_be_taken() {
        let items = Vec::from_iter(0..100);
        for (threads, count) in [(1, 100), (3, 100), (200, 100), (3, 5)] {
            let doubles = map(
                threads,
                &items,
                |it| it * 2,
                |all| Vec::from_iter(all.take(count)),
            );
            assert_eq!(doubles, Vec::from_iter((0..count).map(|it| it * 2)));
        }
    }
}
