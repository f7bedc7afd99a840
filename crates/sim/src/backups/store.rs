//! An object store whose requests fail: before they take effect, after, or long before they do.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use reprise_archive::{Bucket, MemoryBucket};
use reprise_types::Bytes;
use reprise_types::probe::reached;

use crate::dice::Dice;

/// One request in so many lets a write that had failed take effect after all.
const LATE_WRITE_ODDS: u32 = 20;

pub(super) struct Store {
    /// What is really there, for the checks to read.
    pub(super) files: Arc<MemoryBucket>,
    weather: Mutex<Weather>,
}

struct Weather {
    dice: Dice,
    odds: u32,
    late_writes: Vec<(String, Bytes)>,
    /// Every write to a path that begins so fails.
    blocked: Option<String>,
}

impl Store {
    pub(super) fn new(dice: Dice) -> Self {
        let (odds, late_writes) = (0, Vec::new());
        Self {
            files: Arc::default(),
            weather: Mutex::new(Weather {
                dice,
                odds,
                late_writes,
                blocked: None,
            }),
        }
    }

    /// From now on one request in so many fails, or none with 0.
    pub(super) fn set_odds(&self, odds: u32) {
        self.weather().odds = odds;
    }

    pub(super) fn block(&self, prefix: Option<String>) {
        self.weather().blocked = prefix;
    }

    fn weather(&self) -> MutexGuard<'_, Weather> {
        self.weather.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn request(&self) -> io::Result<()> {
        let weather = &mut *self.weather();
        if weather.dice.one_in(LATE_WRITE_ODDS)
            && let Some((path, bytes)) = weather.late_writes.pop()
        {
            reached("sim: a failed write reaches the archive late");
            self.files.put(&path, bytes)?;
        }
        match weather.dice.one_in(weather.odds) {
            true => Err(io::ErrorKind::TimedOut.into()),
            false => Ok(()),
        }
    }
}

impl Bucket for Store {
    fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        let (answer, weather) = (self.request(), &mut *self.weather());
        if (weather.blocked.as_ref()).is_some_and(|it| path.starts_with(it)) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        match (&answer, weather.dice.within(0..4)) {
            (Ok(()), _) | (_, 0) => self.files.put(path, bytes)?,
            (_, 1) => weather.late_writes.push((path.to_owned(), bytes)),
            _ => {}
        }
        answer
    }

    fn get(&self, path: &str) -> io::Result<Bytes> {
        self.request().and_then(|()| self.files.get(path))
    }

    fn files(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        self.request()
            .and_then(|()| self.files.files(folder, after))
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.request().and_then(|()| self.files.folders(folder))
    }

    fn remove(&self, paths: &[String]) -> io::Result<()> {
        let answer = self.request();
        let mut removed = paths.to_vec();
        removed.retain(|_| answer.is_ok() || self.weather().dice.one_in(2));
        self.files.remove(&removed).and(answer)
    }
}
