//! The past expires: the directory's oldest states, and the archives of the matches that had ended by then.

use reprise_directory::{self as directory, Expiry, Ledger};

use crate::model::{LifeNumber, Model, founding, number};

impl Model {
    /// Keeps the directory's last archived state by this time, and all after it. Returns how many matches have gone.
    pub(crate) fn expire(&mut self, time: i64) -> usize {
        let cluster = self.present();
        cluster.floor = cluster.log[..=cluster.archived].partition_point(|it| it.0 <= time) - 1;
        let mut due = Vec::from_iter(directory::ended_matches(&cluster.log[cluster.floor].1));
        let through = due.last().map_or(0, |it| it.number);
        due.retain(|it| directory::expiry_of(self.tables(), it).is_none());
        if due.is_empty() {
            return 0;
        }
        self.commit(directory::expire_matches(through, &due));

        due.retain(|it| directory::expiry_of(self.tables(), it) == Some(Expiry::Expired));
        for life in due.iter().map(|it| number(it.nonce)) {
            self.say(|| format!("{life} expires"));
            assert!(
                !self.is_needed(life),
                "a moment that can be restored needs {life}"
            );
            (self.lives[life].archived, self.lives[life].is_sealed) = (0, false);
        }
        due.len()
    }

    /// Whether a state of the present directory that is kept lists a life, or has it as the source of another.
    fn is_needed(&self, life: LifeNumber) -> bool {
        let cluster = self.clusters.last().unwrap();
        cluster.log[cluster.floor..].iter().any(|(_, tables)| {
            let ledger = Ledger::of(tables, founding(self.clusters.len() - 1));
            let pending = ledger.pending.values().map(|it| ledger.source(it).life);
            let sources = ledger
                .worlds
                .values()
                .filter_map(|it| Some(it.parent?.life));
            let mut needed = ledger.worlds.keys().copied().chain(sources).chain(pending);
            needed.any(|it| number(it) == life)
        })
    }
}
