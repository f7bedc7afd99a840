//! The grammar of a condition. A chain of `AND`s or `OR`s is one flat node, so only brackets,
//! subqueries and `NOT` make a tree deeper, and they are counted.

use reprise_types::Error;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use super::cursor::no_parameter;
use super::{Comparison, Condition, Cursor, Literal, Operand};
use crate::bad_query;
use crate::limits::{COMPARISONS_PER_PATTERN, MAX_COMPARISONS, MAX_LISTED_VALUES, MAX_NESTING};

impl Cursor<'_> {
    pub(super) fn condition(&mut self) -> Result<Condition, Error> {
        let conjunction =
            |cursor: &mut Self| cursor.chain(Keyword::AND, Condition::And, Self::factor);
        self.chain(Keyword::OR, Condition::Or, conjunction)
    }

    fn chain(
        &mut self,
        operator: Keyword,
        node: fn(Vec<Condition>) -> Condition,
        part: impl Fn(&mut Self) -> Result<Condition, Error>,
    ) -> Result<Condition, Error> {
        let first = part(self)?;
        if !self.parser.peek_keyword(operator) {
            return Ok(first);
        }
        let mut parts = vec![first];
        while self.take_keyword(operator) {
            parts.push(part(self)?);
        }
        Ok(node(parts))
    }

    fn factor(&mut self) -> Result<Condition, Error> {
        if self.depth > MAX_NESTING {
            return Err(bad_query(format!(
                "conditions nest at most {MAX_NESTING} deep"
            )));
        }
        self.depth += 1;
        let factor = self.negation_or_brackets_or_test();
        self.depth -= 1;
        factor
    }

    fn negation_or_brackets_or_test(&mut self) -> Result<Condition, Error> {
        if self.take_keyword(Keyword::NOT) {
            return Ok(negate_if(true, self.factor()?));
        }
        if !self.is_at_subquery() && self.take(&Token::LParen) {
            let inner = self.condition()?;
            self.require(&Token::RParen)?;
            return Ok(inner);
        }

        self.count_comparisons(1)?;
        self.test()
    }

    fn count_comparisons(&mut self, comparisons: usize) -> Result<(), Error> {
        self.comparisons += comparisons;
        if self.comparisons > MAX_COMPARISONS {
            return Err(bad_query(format!(
                "a query has at most {MAX_COMPARISONS} comparisons; an IN list counts as one, and a \
                 LIKE as {COMPARISONS_PER_PATTERN}"
            )));
        }
        Ok(())
    }

    fn test(&mut self) -> Result<Condition, Error> {
        let before = [self.subqueries, self.comparisons, self.listed_values];
        let subject = self.operand()?;
        if let Some(comparison) = self.take_comparison() {
            return Ok(Condition::Compare(subject, comparison, self.operand()?));
        }
        if self.take_keyword(Keyword::IS) {
            let is_negated = self.take_keyword(Keyword::NOT);
            self.require_keyword(Keyword::NULL)?;
            return Ok(negate_if(is_negated, Condition::IsNull(subject)));
        }

        let is_negated = self.take_keyword(Keyword::NOT);
        let test = if self.take_keyword(Keyword::IN) {
            match self.is_at_subquery() {
                true => Condition::InSubquery(subject, self.subquery()?),
                false => Condition::In(subject, self.values()?),
            }
        } else if self.take_keyword(Keyword::LIKE) {
            self.count_comparisons(COMPARISONS_PER_PATTERN - 1)?;
            let pattern = self.take_literal()?;
            Condition::Like(subject, pattern.ok_or_else(|| self.expected("a pattern"))?)
        } else if self.take_keyword(Keyword::BETWEEN) {
            self.count_again(before)?;
            self.between(subject)?
        } else if is_negated {
            return Err(self.expected("IN, BETWEEN or LIKE"));
        } else {
            Condition::Compare(
                subject,
                Comparison::Equal,
                Operand::Literal(Literal::Bool(true)),
            )
        };
        Ok(negate_if(is_negated, test))
    }

    /// The subject of `BETWEEN` is bound twice. A rule may have been published before that was counted,
    /// and is held only to the size of a plan.
    fn count_again(&mut self, [subqueries, comparisons, values]: [usize; 3]) -> Result<(), Error> {
        if self.is_rule {
            return Ok(());
        }
        self.count_subqueries(self.subqueries - subqueries)?;
        self.count_comparisons(self.comparisons - comparisons)?;
        self.count_values(self.listed_values - values)
    }

    fn between(&mut self, subject: Operand) -> Result<Condition, Error> {
        let low = Condition::Compare(subject.clone(), Comparison::AtLeast, self.operand()?);
        self.require_keyword(Keyword::AND)?;
        let high = Condition::Compare(subject, Comparison::AtMost, self.operand()?);
        Ok(Condition::And(vec![low, high]))
    }

    fn values(&mut self) -> Result<Vec<Literal>, Error> {
        self.require(&Token::LParen)?;
        let values = self.list(|it| it.take_literal()?.ok_or_else(|| it.expected("a value")))?;
        self.require(&Token::RParen)?;
        self.count_values(values.len()).map(|()| values)
    }

    fn count_values(&mut self, values: usize) -> Result<(), Error> {
        self.listed_values += values;
        if self.listed_values > MAX_LISTED_VALUES {
            return Err(bad_query(format!(
                "a query's IN lists hold at most {MAX_LISTED_VALUES} values; split it up"
            )));
        }
        Ok(())
    }

    pub(super) fn take_comparison(&mut self) -> Option<Comparison> {
        let comparison = match self.peek() {
            Token::Eq => Comparison::Equal,
            Token::Neq => Comparison::NotEqual,
            Token::Lt => Comparison::Less,
            Token::LtEq => Comparison::AtMost,
            Token::Gt => Comparison::Greater,
            Token::GtEq => Comparison::AtLeast,
            _ => return None,
        };
        self.parser.advance_token();
        Some(comparison)
    }

    fn operand(&mut self) -> Result<Operand, Error> {
        match self.take_literal()? {
            Some(literal) => Ok(Operand::Literal(literal)),
            None if self.is_at_subquery() => self.subquery().map(Operand::Subquery),
            None if matches!(self.peek(), Token::Word(_)) => {
                self.column_name().map(Operand::Column)
            }
            None => Err(self.expected("a column or a value")),
        }
    }

    /// Takes `DATE '2027-01-31'` or `TIMESTAMP '2027-01-31 09:00:00'`, in UTC. A rule may have neither, since
    /// every release must be able to read it.
    fn take_time(&mut self) -> Result<Option<u128>, Error> {
        let (false, Token::Word(word), Token::SingleQuotedString(text)) =
            (self.is_rule, self.peek(), self.peek_second())
        else {
            return Ok(None);
        };
        let full = match word.keyword {
            Keyword::TIMESTAMP if text.contains(':') => text.clone(),
            Keyword::TIMESTAMP | Keyword::DATE => format!("{text} 00:00:00"),
            _ => return Ok(None),
        };
        let since = humantime::parse_rfc3339_weak(&full)
            .ok()
            .and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
        let since = since.ok_or_else(|| {
            bad_query(format!(
                "'{text:.64}' is not a time in UTC, such as '2027-01-31' or '2027-01-31 09:00:00'"
            ))
        })?;
        (0..2).for_each(|_| self.parser.advance_token());
        Ok(Some(since.as_micros()))
    }

    pub(super) fn take_literal(&mut self) -> Result<Option<Literal>, Error> {
        if let Some((place, argument)) = self.take_parameter()? {
            return Ok(Some(Literal::Parameter(place, argument)));
        }
        if let Some(micros) = self.take_time()? {
            return Ok(Some(Literal::Number(micros.to_string())));
        }
        let (literal, tokens) = match (self.peek(), self.peek_second()) {
            (Token::Number(digits, false), _) => (Literal::Number(digits.clone()), 1),
            (Token::Minus, Token::Number(digits, false)) => {
                (Literal::Number(format!("-{digits}")), 2)
            }
            (Token::SingleQuotedString(text), _) => (Literal::Text(text.clone()), 1),
            (Token::HexStringLiteral(digits), _) => (Literal::Hex(digits.clone()), 1),
            (Token::Word(word), _) if word.keyword == Keyword::TRUE => (Literal::Bool(true), 1),
            (Token::Word(word), _) if word.keyword == Keyword::FALSE => (Literal::Bool(false), 1),
            (Token::Colon, Token::Word(word)) if word.value == "caller" => (Literal::Caller, 2),
            (Token::Colon, _) => return Err(no_parameter()),
            _ => return Ok(None),
        };
        (0..tokens).for_each(|_| self.parser.advance_token());
        Ok(Some(literal))
    }
}

fn negate_if(is_negated: bool, condition: Condition) -> Condition {
    match is_negated {
        true => Condition::Not(Box::new(condition)),
        false => condition,
    }
}
