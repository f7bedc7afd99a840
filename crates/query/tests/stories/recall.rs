//! Memory is taken back from one who holds much, and not from those who watch the same.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use reprise_query::{Feeds, Lease, Leased, Memory, Watcher};
use serde_json::json;

use crate::blame::watch;
use crate::game::{Game, told};
use crate::standing::proxied;

const HOARDER: u32 = 1;
const PLAIN: &str = "SELECT * FROM monster WHERE id < 5";
const DERIVED: &str = "SELECT * FROM monster WHERE x < (SELECT x FROM monster WHERE id = 9)";

/// The hoarder's memory. Everyone else has all that they want.
#[derive(Clone, Default)]
struct Hoard {
    leases: Arc<AtomicUsize>,
    is_recalled: Arc<AtomicBool>,
}

struct Hoarded(Hoard);

impl Memory for Hoard {
    fn take(&self, watcher: Watcher, _: usize, _: bool) -> Option<Lease> {
        if watcher.connection != u64::from(HOARDER) {
            return Some(Box::new(()));
        }
        (!self.is_recalled.load(Relaxed)).then(|| {
            self.leases.fetch_add(1, Relaxed);
            Box::new(Hoarded(self.clone())) as Lease
        })
    }
}

impl Leased for Hoarded {
    fn is_recalled(&self) -> bool {
        self.0.is_recalled.load(Relaxed)
    }
}

impl Drop for Hoarded {
    fn drop(&mut self) {
        self.0.leases.fetch_sub(1, Relaxed);
    }
}

#[test]
fn a_hoarders_own_feeds_give_way_and_those_that_others_watch_are_kept_in_their_names() {
    for (sql, has_left) in [PLAIN, DERIVED]
        .map(|it| [(it, false), (it, true)])
        .concat()
    {
        let (mut game, hoard) = (Game::new(), Hoard::default());
        game.feeds = Feeds::default().with_memory(hoard.clone());
        game.put("monster", json!([9, 3, 0]));
        game.commit();
        let shared = watch(&mut game, proxied(HOARDER), sql);
        let own = watch(&mut game, proxied(HOARDER), &format!("{sql} AND y > 7"));
        game.put("monster", json!([3, 0, 0]));
        game.advance();
        assert_eq!(watch(&mut game, proxied(2), sql), shared);
        if has_left {
            game.feeds.close_for(HOARDER.into(), shared);
        }

        hoard.is_recalled.store(true, Relaxed);
        game.feeds.give_way();

        assert_eq!(game.feeds.take_displaced().unwrap().overrun(), [own]);
        game.feeds.close_for(HOARDER.into(), own);
        assert_eq!(hoard.leases.load(Relaxed), 0);
        game.put("monster", json!([3, 1, 1]));
        assert_eq!(told(&game.advance(), shared).len(), 1);
    }
}
