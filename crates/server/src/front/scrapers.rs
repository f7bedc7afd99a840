//! The secrets with which a scraper reads one node's metrics.
//!
//! An issued token is good only while the directory can say that it has not been revoked, and metrics
//! are wanted most when it cannot. These are in the node's own file, so they need no other node.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::limits::LEAST_METRICS_TOKEN_BYTES;

/// The bearer tokens that open `/metrics`, and nothing else.
#[derive(Clone, Default)]
pub struct MetricsTokens(Vec<blake3::Hash>);

impl MetricsTokens {
    /// Reads a file that has one on each line. With two, a scraper can change over without a gap.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || Self::parse(&fs::read_to_string(path)?);
        read().with_context(|| format!("cannot read the metrics token in {}", path.display()))
    }

    fn parse(text: &str) -> Result<Self> {
        let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
        let tokens = Vec::from_iter(lines.filter(|it| !it.is_empty()));
        let is_sound = |token: &&str| {
            token.len() >= LEAST_METRICS_TOKEN_BYTES
                && token.bytes().all(|it| it.is_ascii_graphic())
        };
        ensure!(
            !tokens.is_empty() && tokens.iter().all(is_sound),
            "each line must be a secret of at least {LEAST_METRICS_TOKEN_BYTES} ASCII characters with \
             no spaces, such as `openssl rand -hex 32` prints"
        );
        Ok(Self(tokens.into_iter().map(hash).collect()))
    }

    pub(crate) fn contains(&self, token: &str) -> bool {
        self.0.contains(&hash(token))
    }
}

/// Hashes compare in constant time, and strings do not.
fn hash(token: &str) -> blake3::Hash {
    blake3::hash(token.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: &str = "0123456789abcdef";
    const NEW: &str = "fedcba9876543210+/=";

    #[test]
    fn each_line_is_a_token_however_the_file_was_saved() {
        let tokens = MetricsTokens::parse(&format!("\u{feff}{OLD} \r\n\r\n{NEW}")).unwrap();

        assert!(tokens.contains(OLD) && tokens.contains(NEW));
        assert!(!tokens.contains("") && !tokens.contains(&OLD[1..]));
    }

    #[test]
    fn a_file_with_no_secret_or_with_anything_else_is_refused() {
        for text in [
            "",
            "\n",
            "secret",
            &format!("# for the scraper alone\n{OLD}"),
        ] {
            assert!(MetricsTokens::parse(text).is_err(), "{text}");
        }
    }
}
