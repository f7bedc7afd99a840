//! The grammar of a condition. A chain of `AND`s or `OR`s is one flat node, so only brackets,
//! subqueries and `NOT` make a tree deeper, and they are counted.

use reprise_types::Error;
use sqlparser::keywords::Keyword;
use sqlparser::tokenizer::Token;

use super::exists::exists;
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
        if self.is_at_bracketed_condition() && self.take(&Token::LParen) {
            let inner = self.condition()?;
            self.require(&Token::RParen)?;
            return Ok(inner);
        }

        self.count_comparisons(1)?;
        // A column may be called `exists` too, and a rule's grammar cannot grow.
        if !self.is_rule
            && self.peek_second() == &Token::LParen
            && self.take_keyword(Keyword::EXISTS)
        {
            return exists(&*self.subquery()?, &self.tables);
        }
        self.test()
    }

    /// Brackets hold a value, and not a condition, if an operator or a test comes after them.
    fn is_at_bracketed_condition(&self) -> bool {
        if self.peek() != &Token::LParen || self.is_at_subquery() {
            return false;
        }
        let tokens = (self.parser.index()..).map(|it| &self.parser.token_at(it).token);
        let mut tokens = tokens
            .take_while(|it| **it != Token::EOF)
            .filter(|it| !matches!(it, Token::Whitespace(_)));
        let mut depth = 0;
        tokens.find(|it| {
            depth +=
                i32::from(matches!(it, Token::LParen)) - i32::from(matches!(it, Token::RParen));
            depth == 0
        });
        match tokens.next() {
            _ if self.is_rule => true,
            Some(Token::Word(word)) => !matches!(
                word.keyword,
                Keyword::IS | Keyword::IN | Keyword::NOT | Keyword::LIKE | Keyword::BETWEEN
            ),
            next => matches!(next, None | Some(Token::RParen | Token::SemiColon)),
        }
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

    fn take_comparison(&mut self) -> Option<Comparison> {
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
        if self.parser.peek_keyword(Keyword::NULL) {
            return Err(self.expected("a column or a value"));
        }
        self.formula().map(Operand::of)
    }
}

fn negate_if(is_negated: bool, condition: Condition) -> Condition {
    match is_negated {
        true => Condition::Not(Box::new(condition)),
        false => condition,
    }
}
