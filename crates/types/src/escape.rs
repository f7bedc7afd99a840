//! Showing text that a player may have written, so that it cannot command a terminal or forge a line.

use std::fmt::{self, Display, Formatter, Write};

/// Shows a value on one line, with every control character escaped as JSON would have it. So JSON
/// that is on one line is still JSON, and means the same.
pub struct Escaped<T>(pub T);

impl<T: Display> Display for Escaped<T> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(Escaping(formatter), "{}", self.0)
    }
}

struct Escaping<'a, 'b>(&'a mut Formatter<'b>);

impl Write for Escaping<'_, '_> {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        text.chars().try_for_each(|character| match character {
            '\n' => self.0.write_str("\\n"),
            '\r' => self.0.write_str("\\r"),
            '\t' => self.0.write_str("\\t"),
            _ if is_control(character) => write!(self.0, "\\u{:04x}", u32::from(character)),
            _ => self.0.write_char(character),
        })
    }
}

/// Unicode's own controls, its separators of lines, and what reorders the text that follows.
fn is_control(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn controls_are_escaped_and_every_script_is_kept() {
        let shown = Escaped("a\n\x1b[2J\u{9b}\u{7f}\u{202e} żółw 龍 🐉").to_string();
        assert_eq!(shown, r"a\n\u001b[2J\u009b\u007f\u202e żółw 龍 🐉");
    }
}
