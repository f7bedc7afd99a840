//! Which gateway a new socket goes to.
//!
//! Every batch of changes wakes each gateway that has a watcher, and a wake-up costs as much as
//! several writes. So players are packed onto as few gateways as can serve them promptly.

use std::net::IpAddr;
use std::sync::Arc;

use super::Pass;
use crate::limits::SOCKETS_BEFORE_NEXT_GATEWAY;
use crate::visitors::Visit;

/// Counts a socket against its gateway, until it is dropped.
pub(crate) struct Seat {
    _counted: Arc<()>,
    _pass: Pass,
    visit: Arc<Visit>,
}

pub(crate) struct Seats(Vec<Arc<()>>);

impl Seat {
    pub(crate) fn address(&self) -> Option<IpAddr> {
        self.visit.address()
    }
}

impl Seats {
    pub(crate) fn new(gateways: usize) -> Self {
        Self((0..gateways).map(|_| Arc::new(())).collect())
    }

    /// The first gateway that is not yet busy, or else the least busy.
    pub(crate) fn take(&self, _pass: Pass, visit: Arc<Visit>) -> (usize, Seat) {
        let load = |(_, seats): &(usize, &Arc<()>)| {
            Arc::strong_count(seats).max(SOCKETS_BEFORE_NEXT_GATEWAY)
        };
        let (gateway, seats) = self
            .0
            .iter()
            .enumerate()
            .min_by_key(load)
            .expect("there is a gateway");
        (
            gateway,
            Seat {
                _counted: seats.clone(),
                _pass,
                visit,
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_gateway_fills_before_the_next_and_then_they_share() {
        let seats = Seats::new(2);
        let door = Arc::new(tokio::sync::RwLock::new(()));
        let visit = Arc::new(Visit::unlimited());
        let pass = || door.clone().try_read_owned().unwrap();
        let take = |count| {
            (0..count)
                .map(|_| seats.take(pass(), visit.clone()))
                .collect::<Vec<_>>()
        };
        let on_first = |taken: &[(usize, Seat)]| taken.iter().filter(|it| it.0 == 0).count();

        let early = take(SOCKETS_BEFORE_NEXT_GATEWAY);
        let later = take(SOCKETS_BEFORE_NEXT_GATEWAY);
        let last = take(100);
        assert_eq!(
            [on_first(&early), on_first(&later), on_first(&last)],
            [early.len(), 0, 50]
        );

        drop(later);
        assert_eq!(on_first(&take(100)), 0);
    }
}
