//! A node names a row by its number in a request or a table. This adds the line of the file on which that row is.

/// The lines of each table's rows, in the order in which they were sent.
pub(super) type Lines<'a> = [(&'a str, Vec<u64>)];

/// A message begins with its table, if the import has several, and then its row. It may name a second row, if it is
/// of a duplicate. Any other `row` is someone's data.
pub(super) fn with_lines(message: &str, lines: &Lines<'_>) -> String {
    let of_table = lines.iter().find_map(|(table, lines)| {
        Some((message.strip_prefix(&format!("table `{table}`: "))?, lines))
    });
    let Some((rest, lines)) = of_table.or(lines.last().map(|it| (message, &it.1))) else {
        return message.to_owned();
    };
    let locate = |text: &str| {
        let digits = text
            .strip_prefix("row ")?
            .split(|it: char| !it.is_ascii_digit())
            .next()?;
        let line = lines.get(digits.parse::<usize>().ok()?.checked_sub(1)?)?;
        Some(format!("line {line}, {text}"))
    };
    let located = match rest.split_once("it is a duplicate of ") {
        Some((second, first)) => locate(second)
            .zip(locate(first))
            .map(|it| format!("{}it is a duplicate of {}", it.0, it.1)),
        None => locate(rest),
    };
    format!(
        "{}{}",
        &message[..message.len() - rest.len()],
        located.as_deref().unwrap_or(rest)
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_get_their_own_tables_lines_and_other_text_is_left_alone() {
        let lines = [("a", vec![2, 5]), ("b", vec![7, 9])];
        for (message, expected) in [
            (
                "table `a`: row 2: it is a duplicate of row 1, which",
                "table `a`: line 5, row 2: it is a duplicate of line 2, row 1, which",
            ),
            ("row 1: found \"row 2\"", "line 7, row 1: found \"row 2\""),
            ("the quota is full", "the quota is full"),
        ] {
            assert_eq!(with_lines(message, &lines), expected);
        }
    }
}
