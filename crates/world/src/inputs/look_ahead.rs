//! Fetching what the next few inputs will read, so that they wait for memory together and not in turn.

use arrayvec::ArrayVec;
use reprise_store::{Trail, prefetch_whole};
use reprise_types::input::{Call, Input};

use crate::{Output, World};

/// The inputs whose trails are followed side by side.
const GROUP: usize = 8;

impl World {
    /// Starts to fetch what every entry reads. A node's other worlds have as a rule pushed it out of the cache.
    #[inline]
    pub(crate) fn warm(&self, out: &Output) {
        prefetch_whole(self);
        self.game.warm();
        out.warm();
    }

    /// Comes before each input, of which `done` have run.
    #[inline]
    pub(super) fn look_ahead(&self, inputs: &[Input], done: usize) {
        if done.is_multiple_of(GROUP) {
            self.follow_trails(&inputs[done..inputs.len().min(done + GROUP)]);
        }
        if done == 0 {
            self.game.warm_timers();
        }
    }

    fn follow_trails(&self, group: &[Input]) {
        let (mut trails, mut last_session) = (ArrayVec::<_, GROUP>::new(), None);
        for call in calls_among(group) {
            // What a pipeline's last call read is still in the cache.
            if last_session.replace(call.session) != Some(call.session) {
                trails.extend(self.sessions.warm(call));
            }
        }
        Trail::follow_each(&trails, self.tables());
    }
}

pub(super) fn calls_among(inputs: &[Input]) -> impl Iterator<Item = &Call> {
    inputs.iter().filter_map(|input| match input {
        Input::Call(call) => Some(call),
        _ => None,
    })
}
