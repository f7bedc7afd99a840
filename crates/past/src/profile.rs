//! Sampling the recorded calls of a span, to find what their work went on.

use anyhow::Result;
use reprise_sandbox::Profiler;

use crate::{Past, Span};

impl Past {
    /// Replays a span with the profiler switched on. The runtime must be that profiler's.
    pub fn profile(&self, span: Span, profiler: &Profiler) -> Result<()> {
        let mut cursor = self.play(&self.origins(span)?[0], span.to)?;
        span.from
            .map_or(Ok(()), |from| cursor.skip(from.just_before()))?;

        profiler.switch(true);
        while cursor.step(span.to)?.is_some() {}
        profiler.switch(false);
        self.conclude(cursor, span.to)?;
        Ok(())
    }
}
