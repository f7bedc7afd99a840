//! One thread's notes, in short pages. A single list would be copied each time that it doubled, and
//! the bots would wait tens of milliseconds for that.

use std::time::Duration;

use reprise_types::Moment;

const TIME_PER_PAGE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Notebook<Notes> {
    pages: Vec<Notes>,
    turn_at: Moment,
}

impl<Notes: Default> Notebook<Notes> {
    pub(super) fn page(&mut self, now: Moment) -> &mut Notes {
        if self.pages.is_empty() || now >= self.turn_at {
            self.turn_at = now + TIME_PER_PAGE;
            self.pages.push(Notes::default());
        }
        self.pages.last_mut().expect("there is a page")
    }

    /// Takes every page, oldest first.
    pub(super) fn tear_out(&mut self) -> Vec<Notes> {
        std::mem::take(&mut self.pages)
    }
}
