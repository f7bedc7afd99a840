//! A small value that is kept twice, for where one flipped bit would do harm that nothing can undo.

/// A world's time is the case in point: no hash covers it, and it never goes back.
#[derive(Clone, Copy, Debug, Default)]
pub struct Guarded<T>([T; 2]);

impl<T: Copy + PartialEq> Guarded<T> {
    /// Keeps it.
    pub fn new(value: T) -> Self {
        Self([value; 2])
    }

    /// The value.
    ///
    /// # Panics
    ///
    /// If a bit of it has flipped.
    #[track_caller]
    pub fn get(&self) -> T {
        let [value, twin] = self.0;
        assert!(
            value == twin,
            "this machine's memory is corrupted: a value differs from its twin"
        );
        value
    }

    /// For a test that means to corrupt it.
    pub fn one_mut(&mut self) -> &mut T {
        &mut self.0[0]
    }
}
