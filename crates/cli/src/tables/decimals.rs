//! Whether `1.250` is a fraction or is above a thousand, which depends on where the file was saved.

/// What separates a number from its fraction.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(super) enum Decimal {
    Point,
    Comma,
}

/// What the floats of a file have shown so far, if the caller has not said which it uses.
#[derive(Default)]
pub(super) struct Evidence {
    /// Each is set by a number that can only be a fraction.
    has_point: bool,
    has_comma: bool,
    /// The first number that was read as a fraction and might not be one, after its line.
    doubt: Option<(u64, String)>,
}

impl Evidence {
    pub(super) fn note(&mut self, word: &str, line: u64) {
        self.has_comma |= word.contains(',');
        match may_be_thousands(word, '.') {
            true => _ = self.doubt.get_or_insert_with(|| (line, word.to_owned())),
            false => self.has_point |= word.contains('.'),
        }
    }

    /// With `needs_proof`, it is not enough that nothing speaks against a decimal point.
    pub(super) fn check(&mut self, needs_proof: bool) -> anyhow::Result<()> {
        let is_in_doubt = self.has_comma || (needs_proof && !self.has_point);
        match self.doubt.take_if(|_| is_in_doubt) {
            Some((line, word)) => anyhow::bail!("line {line}: {}", ambiguity(&word)),
            None => Ok(()),
        }
    }
}

/// The number with a decimal point. Semicolons show that the file comes from where a point may mark thousands.
pub(super) fn with_point(
    word: &str,
    decimal: Option<Decimal>,
    has_semicolons: bool,
) -> Result<String, String> {
    match decimal {
        None if may_be_thousands(word, ',') || (has_semicolons && may_be_thousands(word, '.')) => {
            Err(ambiguity(word))
        }
        Some(Decimal::Comma) if word.contains('.') => {
            Err(format!("write {word:.40} without a mark for thousands"))
        }
        Some(Decimal::Point) => Ok(word.to_owned()),
        None | Some(Decimal::Comma) => Ok(word.replacen(',', ".", 1)),
    }
}

fn may_be_thousands(word: &str, mark: char) -> bool {
    let parts = word.trim_start_matches(['-', '+']).split_once(mark);
    parts.is_some_and(|(whole, rest)| {
        (1..=3).contains(&whole.len()) && !whole.starts_with('0') && rest.len() == 3
    })
}

fn ambiguity(word: &str) -> String {
    format!(
        "{word} may have a fraction or thousands; if a fraction, add `--decimal comma` or `--decimal point`"
    )
}
