//! The latest lines of a module's log. Only this copy has them, and no outcome depends on them.

use std::collections::VecDeque;

use reprise_types::limits::MAX_KEPT_LOG_LINES;
use reprise_types::{LogLevel, LogLine, Position};

use crate::limits::LEAST_LOG_BYTES;

#[derive(Default)]
pub(super) struct Logs {
    lines: VecDeque<LogLine>,
    bytes: usize,
    /// The last error among the lines that have gone. A staged publish looks for errors, so no chatter may hide one.
    error: Option<LogLine>,
    /// The position of the last line that has gone.
    dropped: Option<Position>,
}

impl Logs {
    pub(super) fn extend(&mut self, lines: impl IntoIterator<Item = LogLine>) {
        for line in lines {
            self.bytes += bytes_of(&line);
            self.lines.push_back(line);
            if self.lines.len() > MAX_KEPT_LOG_LINES {
                self.drop_oldest();
            }
        }
    }

    pub(super) fn last(&self) -> Option<&LogLine> {
        self.lines.back()
    }

    /// The lines after a position, and the position up to which some of those have gone.
    pub(super) fn after(&self, after: Position) -> (Vec<LogLine>, Option<Position>) {
        let lines = self.error.iter().chain(&self.lines);
        let lines = lines.filter(|it| it.position > after).cloned().collect();
        (lines, self.dropped.filter(|&it| it > after))
    }

    /// The memory that [`Self::shrink`] would free.
    pub(super) fn spare_bytes(&self) -> u64 {
        self.bytes.saturating_sub(LEAST_LOG_BYTES) as u64
    }

    /// For a node that is short of memory.
    pub(super) fn shrink(&mut self) {
        while self.bytes > LEAST_LOG_BYTES {
            self.drop_oldest();
        }
        self.lines.shrink_to(self.lines.len() * 2);
    }

    fn drop_oldest(&mut self) {
        let line = self.lines.pop_front().expect("some line is counted");
        self.bytes -= bytes_of(&line);
        self.dropped = self.dropped.max(Some(line.position));
        if line.level == LogLevel::Error {
            self.error = Some(line);
        }
    }
}

fn bytes_of(line: &LogLine) -> usize {
    size_of::<LogLine>() + line.reducer.capacity() + line.message.capacity()
}

#[cfg(test)]
mod tests {
    use reprise_types::Timestamp;

    use super::*;

    #[test]
    fn long_lines_are_counted_and_go_when_memory_is_short_but_for_the_last_error() {
        let line = |position| LogLine {
            position: Position(position),
            time: Timestamp(0),
            level: if position < 3 {
                LogLevel::Error
            } else {
                LogLevel::Info
            },
            reducer: String::new(),
            message: "x".repeat(2000),
        };
        let mut logs = Logs::default();
        logs.extend((1..=4000).map(line));
        assert!(logs.spare_bytes() > 7 << 20);
        assert_eq!(logs.after(Position(0)).1, None);

        logs.shrink();

        let (lines, dropped) = logs.after(Position(0));
        assert_eq!((logs.spare_bytes(), &lines[0]), (0, &line(2)));
        assert_eq!(lines.last(), Some(&line(4000)));
        assert_eq!(dropped, Some(Position(lines[1].position.0 - 1)));
    }
}
