//! The tables and columns that a query may use, by its words alone. It errs towards finding too many.

/// The words of a query.
pub(crate) struct Names<'a> {
    words: Vec<&'a str>,
}

impl<'a> Names<'a> {
    pub(crate) fn of(sql: &'a str) -> Self {
        // Text in quotes is left out, unless there may be a comment, whose quotes need not pair up.
        let may_have_comment = sql.contains("--") || sql.contains("/*");
        let code = (sql.split('\'')).step_by(if may_have_comment { 1 } else { 2 });
        let ends_word = |it: char| !it.is_alphanumeric() && it != '_';
        // What `(` follows is a function's name.
        let words = (code.flat_map(|it| it.split_inclusive(ends_word)))
            .filter(|it| !it.ends_with('('))
            .map(|it| it.trim_end_matches(ends_word));
        Self {
            words: words.filter(|it| !it.is_empty()).collect(),
        }
    }

    pub(crate) fn has(&self, name: &str) -> bool {
        self.words.iter().any(|it| it.eq_ignore_ascii_case(name))
    }
}

/// The table whose whole rows a query gives at a rate, if it has the form of a typed query with `every`.
pub(crate) fn sampled_table(sql: &str) -> Option<&str> {
    let is = |word: &str, keyword: &str| word.eq_ignore_ascii_case(keyword);
    let mut words = sql.split_whitespace();
    if !is(words.nth_back(2)?, "every") || !is(words.next()?, "select") {
        return None;
    }
    let list = words.find(|it| !is(it, "distinct"))?;
    let (from, table, alias) = (words.next()?, words.next()?, words.next());
    let is_whole = match list.strip_suffix(".*") {
        Some(qualifier) => alias == Some(qualifier),
        None => list == "*" && !Names::of(sql).has("join"),
    };
    (is_whole && is(from, "from")).then(|| table.trim_matches('"'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_rows_at_a_rate_are_those_of_a_sampled_table() {
        for (sql, table) in [
            (
                r#"SELECT a.* FROM "purse" a LIMIT 5 EVERY 100 MS"#,
                Some("purse"),
            ),
            (
                r#"SELECT DISTINCT a.* FROM "purse" a JOIN "hero" b ON a.id = b.id EVERY 1 S"#,
                Some("purse"),
            ),
            ("select * from purse every 1 s", Some("purse")),
            (
                "SELECT b.* FROM purse a JOIN hero b ON a.id = b.id EVERY 1 S",
                None,
            ),
            (
                "SELECT * FROM purse JOIN hero ON purse.id = hero.purse EVERY 1 S",
                None,
            ),
            ("SELECT * FROM purse", None),
            ("SELECT COUNT(*) FROM purse EVERY 1 S", None),
        ] {
            assert_eq!(sampled_table(sql), table, "{sql}");
        }
    }
}
