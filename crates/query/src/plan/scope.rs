//! The tables that a query names, and the binding of its names and conditions to them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use reprise_types::{
    Error, ErrorCode, Field, Identity, Schema, Table, TableId, TableKind, Type, probe,
};

use super::literal::locate;
use super::subquery::{Test, check_comparable};
use super::{
    Column, ColumnSet, Cover, Cut, Datum, Filter, Names, Pattern, Subquery, ValueSet,
    without_option,
};
use crate::limits::{
    LONGEST_FORMULA_TERMS, MAX_PLAN_BYTES, MAX_PLAYERS_NUMERAL_BYTES, MAX_PLAYERS_TERMS,
    MAX_TERMS_SQUARED, PLAN_BYTES_PER_DECIMAL, PLAN_BYTES_PER_PART, TEXT_BYTES_PER_TERM,
};
use crate::sql::{ColumnName, Comparison, Condition, Literal, Operand, Piece, Select, SqlType};
use crate::{Catalog, bad_query};

/// One of a query's tables.
#[derive(Clone, Debug)]
pub(crate) struct Source<'a> {
    /// What the query calls it.
    pub(crate) name: &'a str,
    pub(crate) id: TableId,
    pub(crate) table: &'a Table,
    /// If the viewer is under its visibility rule, the columns by which that finds their rows:
    /// identities, and those that it tests against a subquery.
    pub(crate) guarded: ColumnSet,
    /// Likewise.
    pub(crate) cover: Cover,
}

#[derive(Clone, Debug)]
pub(crate) struct Scope<'a> {
    pub(crate) sources: Vec<Source<'a>>,
    pub(crate) catalog: &'a Catalog,
    pub(crate) viewer: Identity,
    /// Whose rights the tables are read with. A rule's subqueries have the owner's.
    reader: Identity,
    /// While a rule is bound, the only table that can be seen.
    ruled: Option<usize>,
    is_subquery: bool,
    /// What the queries around this one call their tables.
    enclosing: Vec<&'a str>,
    /// Set if a test fails unless its row alone decides it.
    is_predicate: bool,
    /// The type that each parameter has met, by its place.
    parameters: Rc<RefCell<BTreeMap<usize, SqlType>>>,
    /// The memory of all that has been bound for the query, in this scope or another.
    footprint: Rc<Cell<usize>>,
    /// Likewise, the terms of all its formulas.
    terms: Rc<Cell<Terms>>,
    /// Likewise, what its text and its rules have named.
    bound: Rc<RefCell<Bound>>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Terms {
    count: usize,
    /// The sum of the squares of the formulas' lengths.
    squares: usize,
}

/// What has been bound for a query, whether or not any of it is left in the plan.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bound {
    pub(crate) names: Names,
    /// Whether a rule has become a list of variants, which lacks those that it would show if their enum gained them.
    pub(crate) lists_open_enum: bool,
    /// If `:caller` has been bound, a player to whom it all means the same: the viewer, or else a [`stand_in`].
    pub(crate) viewer: Option<Identity>,
}

impl<'a> Source<'a> {
    pub(crate) fn new(schema: &'a Schema, id: TableId, guarded: ColumnSet, cover: Cover) -> Self {
        let table = schema.table(id);
        Self {
            name: &table.name,
            id,
            table,
            guarded,
            cover,
        }
    }
}

impl<'a> Scope<'a> {
    pub(crate) fn new(catalog: &'a Catalog, viewer: Identity) -> Self {
        Self {
            sources: Vec::new(),
            catalog,
            viewer,
            reader: viewer,
            ruled: None,
            is_subquery: false,
            enclosing: Vec::new(),
            is_predicate: false,
            parameters: Rc::default(),
            footprint: Rc::default(),
            terms: Rc::default(),
            bound: Rc::default(),
        }
    }

    pub(crate) fn bound(&self) -> Bound {
        self.bound.borrow().clone()
    }

    pub(crate) fn footprint(&self) -> usize {
        self.footprint.get()
    }

    /// Counts memory that the plan is about to take. The text's own limits say little of that, since a
    /// few words can bring in a long rule or a wide type.
    pub(crate) fn spend(&self, bytes: usize) -> Result<(), Error> {
        self.footprint.update(|so_far| so_far + bytes);
        if self.footprint() > MAX_PLAN_BYTES {
            return Err(ErrorCode::QueryTooCostly.because(format!(
                "with its tables' rules and its columns' types, the query would take over \
                 {MAX_PLAN_BYTES} bytes to plan"
            )));
        }
        Ok(())
    }

    /// Counts a formula that is about to be bound so many times. Exact decimals take time in the square of its length,
    /// and of a numeral's, and a gateway plans for everyone on one thread. So no one's may be very long, and a player's must be short.
    pub(crate) fn count_terms(&self, formula: &[Piece], times: usize) -> Result<(), Error> {
        let mut terms = self.terms.get();
        terms.squares += formula.len().pow(2);
        if terms.squares > MAX_TERMS_SQUARED && self.viewer.is_owner() {
            return Err(bad_query(format!(
                "its formulas are too long; one may have {LONGEST_FORMULA_TERMS} terms, and several fewer"
            )));
        }
        for piece in formula.iter().filter(|_| !self.viewer.is_owner()) {
            let text = match piece {
                Piece::Literal(literal) => literal.text().unwrap_or_default(),
                _ => "",
            };
            let is_numeral = text.parse::<f64>().is_ok();
            terms.count += times * (1 + text.len() / TEXT_BYTES_PER_TERM);
            if terms.count > MAX_PLAYERS_TERMS
                || is_numeral && text.len() > MAX_PLAYERS_NUMERAL_BYTES
            {
                return Err(bad_query(format!(
                    "a player's query computes with at most {MAX_PLAYERS_TERMS} terms, and numbers of \
                     {MAX_PLAYERS_NUMERAL_BYTES} characters"
                )));
            }
            if is_numeral && text.parse::<i64>().is_err() {
                self.spend(times * PLAN_BYTES_PER_DECIMAL)?;
            }
        }
        self.terms.set(terms);
        Ok(())
    }

    /// Finds a query's tables, and makes one filter of its conditions and their rules.
    pub(crate) fn bind_select(mut self, select: &'a Select) -> Result<(Self, Filter), Error> {
        if select.computes() {
            return Err(cannot_compute());
        }
        let mut filters = Vec::new();
        for from in &select.tables {
            let id = self.catalog.find_table(&from.table, self.reader)?;
            self.add(from.name(), id)?;

            let is_exempt = self.reader.is_owner() || probe::planted("ignore-visibility-rule");
            if let Some(rule) = self.catalog.rule(id).filter(|_| !is_exempt) {
                filters.push(self.bind_rule(rule)?.into_rule());
            }
        }
        for condition in select.conjuncts() {
            filters.push(self.bind(condition)?);
        }
        Ok((self, Filter::all(filters)))
    }

    /// An empty scope for a subquery.
    pub(crate) fn nested(&self) -> Self {
        Self {
            reader: self.reader,
            is_subquery: true,
            enclosing: (self.enclosing.iter().copied())
                .chain(self.sources.iter().map(|it| it.name))
                .collect(),
            parameters: self.parameters.clone(),
            terms: self.terms.clone(),
            bound: self.bound.clone(),
            footprint: self.footprint.clone(),
            ..Self::new(self.catalog, self.viewer)
        }
    }

    pub(super) fn bind_subquery(&self, select: &'a Select) -> Result<(Self, Filter), Error> {
        let (inner, filter) = self.nested().bind_select(select)?;
        inner.check_stored()?;
        Ok((inner, filter))
    }

    pub(crate) fn check_stored(&self) -> Result<(), Error> {
        let mut tables = self.sources.iter().map(|source| source.table);
        match tables.find(|table| table.kind == TableKind::Events) {
            Some(Table { name, .. }) => Err(bad_query(format!(
                "`{name}` holds events, which are not kept; subscribe to it"
            ))),
            None => Ok(()),
        }
    }

    pub(crate) fn add(&mut self, name: &'a str, id: TableId) -> Result<(), Error> {
        if self.sources.iter().any(|source| source.name == name) {
            return Err(bad_query(format!(
                "two tables are called `{name:.64}`; rename one with AS"
            )));
        }
        let source = Source::new(
            self.catalog.schema(),
            id,
            ColumnSet::default(),
            Cover::default(),
        );
        self.sources.push(Source { name, ..source });
        self.bound.borrow_mut().names.add(id, ColumnSet::default());
        Ok(())
    }

    /// Binds the visibility rule of the table added last. No alias or other table of the query can
    /// change what the rule's names mean.
    pub(crate) fn bind_rule(&mut self, rule: &Condition) -> Result<Filter, Error> {
        let side = self.sources.len() - 1;
        let source = self.sources[side].clone();
        let mut sources = self.sources.clone();
        sources[side].name = &source.table.name;
        let filter = Self {
            sources,
            reader: Identity::OWNER,
            ruled: Some(side),
            footprint: self.footprint.clone(),
            bound: self.bound.clone(),
            ..Self::new(self.catalog, self.viewer)
        }
        .bind(rule)?;
        self.bound.borrow_mut().lists_open_enum |= filter.passes_new_variants(source.table);
        let filter = filter.with_variants_listed(source.table);

        self.sources[side].guarded = filter.personal_columns(side, source.table);
        self.sources[side].cover = self.catalog.cover(source.id).clone();
        Ok(filter)
    }

    /// For the rule of its one table.
    pub(crate) fn bind_cover(mut self, rule: &Condition) -> Result<Cover, Error> {
        (self.reader, self.ruled) = (Identity::OWNER, Some(0));
        let (table, mut cover, mut parts) = (self.sources[0].table, Cover::default(), Vec::new());
        for part in rule.conjuncts() {
            self.is_predicate = false;
            let bound = self.bind(part)?;
            match bound.example(true) {
                Filter::In(column, values)
                    if part.is_personal_test() && values.complement().is_list() =>
                {
                    cover.exceptions = cover.exceptions.with(column.place);
                }
                _ => {
                    let subjects = bound.subqueries().into_iter().map(|it| it.subject.column());
                    cover.found =
                        (subjects.flatten()).fold(cover.found, |all, it| all.with(it.place));
                    self.is_predicate = true;
                    parts.push(self.bind(part)?);
                }
            }
        }
        let predicate = Filter::all(parts).with_variants_listed(table);
        cover.predicate = predicate.quick_part(table).map(Arc::new);
        Ok(cover)
    }

    fn bind(&self, condition: &Condition) -> Result<Filter, Error> {
        self.bind_as(condition, true)
    }

    pub(crate) fn field(&self, column: Column) -> &'a Field {
        &self.sources[column.side].table.columns[usize::from(column.place)]
    }

    /// Whether a query around this one has a table of this name.
    pub(crate) fn is_enclosed_by(&self, table: &str) -> bool {
        self.enclosing.contains(&table)
    }

    /// The tables that a name with this qualifier may be in.
    pub(crate) fn sides(&self, qualifier: Option<&str>) -> Result<Vec<usize>, Error> {
        let fits = |&side: &usize| {
            self.ruled.is_none_or(|ruled| ruled == side)
                && qualifier.is_none_or(|name| name == self.sources[side].name)
        };
        let sides: Vec<_> = (0..self.sources.len()).filter(fits).collect();
        match qualifier {
            Some(name) if sides.is_empty() && self.is_subquery => Err(bad_query(format!(
                "`{name:.64}` is not in the subquery, which sees only its own tables"
            ))),
            Some(name) if sides.is_empty() => Err(unknown_qualifier(name)),
            _ => Ok(sides),
        }
    }

    pub(crate) fn column(&self, name: &ColumnName) -> Result<Column, Error> {
        let sides = self.sides(name.table.as_deref())?;
        let name = &name.column;
        let mut found = sides.iter().filter_map(|&side| {
            let place = self.sources[side].table.column_place(name)?;
            Some(Column { side, place })
        });
        match (found.next(), found.next()) {
            (Some(column), None) => {
                let table = self.sources[column.side].id;
                self.bound
                    .borrow_mut()
                    .names
                    .add_column(table, column.place);
                Ok(column)
            }
            (Some(column), Some(_)) => Err(bad_query(format!(
                "`{name}` is in more than one table; say which, as in `{:.64}.{name}`",
                self.sources[column.side].name
            ))),
            (None, _) => {
                let fields = sides
                    .iter()
                    .flat_map(|&side| &self.sources[side].table.columns);
                let names: Vec<_> = fields.map(|field| field.name.as_str()).collect();
                let names = names.join(", ");
                Err(bad_query(format!(
                    "there is no column `{name:.64}`; try one of: {names}"
                )))
            }
        }
    }

    /// The filter that holds where `condition` is `wanted`, rather than the opposite or unknown.
    fn bind_as(&self, condition: &Condition, wanted: bool) -> Result<Filter, Error> {
        self.spend(PLAN_BYTES_PER_PART)?;
        match condition {
            _ if self.is_predicate && condition.is_personal_test() => Ok(Filter::NEVER),
            Condition::Not(inner) => self.bind_as(inner, !wanted),
            Condition::And(parts) | Condition::Or(parts) => {
                let parts = parts.iter().map(|part| self.bind_as(part, wanted));
                let parts = parts.collect::<Result<_, _>>()?;
                Ok(match matches!(condition, Condition::And(_)) == wanted {
                    true => Filter::all(parts),
                    false => Filter::any(parts),
                })
            }
            Condition::Compare(left, comparison, right) => match wanted {
                true => self.bind_comparison(left, *comparison, right),
                false => self.bind_comparison(left, comparison.negated(), right),
            },
            Condition::In(subject, literals) => self.bind_list(subject, literals, wanted),
            Condition::InSubquery(subject, select) => {
                let test = if wanted { Test::In } else { Test::NotIn };
                Subquery::bind(self, subject, test, select)
            }
            Condition::Like(subject, pattern) => self.bind_pattern(subject, pattern, wanted),
            Condition::IsNull(subject) => self.bind_null_test(subject, wanted),
        }
    }

    fn bind_comparison(
        &self,
        left: &Operand,
        comparison: Comparison,
        right: &Operand,
    ) -> Result<Filter, Error> {
        match (left, right) {
            (Operand::Formula(_), _) | (_, Operand::Formula(_)) => Err(cannot_compute()),
            (Operand::Column(left), Operand::Column(right)) => {
                let (left, right) = (self.column(left)?, self.column(right)?);
                check_comparable(self.field(left), self.field(right))?;
                Ok(Filter::compare(left, comparison, right))
            }
            (subject, Operand::Subquery(select)) => {
                Subquery::bind(self, subject, Test::Compare(comparison), select)
            }
            (Operand::Column(name), Operand::Literal(literal)) => {
                let column = self.column(name)?;
                let span = self.locate(literal, column)?;
                Ok(Filter::among(
                    column,
                    ValueSet::that_compare(comparison, span),
                ))
            }
            (Operand::Literal(_), Operand::Column(_)) | (Operand::Subquery(_), _) => {
                self.bind_comparison(right, comparison.mirrored(), left)
            }
            (Operand::Literal(left), Operand::Literal(right)) => {
                Ok(Filter::constant(match (left, right) {
                    (Literal::Bool(left), Literal::Bool(right)) => {
                        comparison.accepts(left.cmp(right))
                    }
                    (Literal::Caller, other) => self.test_viewer(comparison, other)?,
                    (other, Literal::Caller) => self.test_viewer(comparison.mirrored(), other)?,
                    _ => return Err(needs_a_column(left)),
                }))
            }
        }
    }

    fn locate(&self, literal: &Literal, column: Column) -> Result<[Cut; 2], Error> {
        let field = self.field(column);
        // A constant is at both ends of its span.
        self.spend(PLAN_BYTES_PER_PART + 2 * literal.text().map_or(0, str::len))?;
        self.expect(literal, SqlType::of(&field.ty));
        match literal {
            Literal::Caller => locate(literal, field, self.caller()),
            _ => locate(literal, field, self.viewer),
        }
    }

    /// Notes the type that a constant has met, if it is a parameter that has none of its own.
    pub(crate) fn expect(&self, literal: &Literal, ty: SqlType) {
        if let Some(place) = literal.open_parameter() {
            let mut parameters = self.parameters.borrow_mut();
            let met = parameters.entry(place).or_insert(ty);
            *met = met.shared_with(ty);
        }
    }

    /// Completes the types that are declared or cast. A parameter that has met none is a number of rows, or a shift.
    pub(crate) fn parameter_types(&self, known: &[Option<SqlType>]) -> Vec<SqlType> {
        let met = self.parameters.borrow();
        let type_at = |place: usize| known[place].or(met.get(&place).copied());
        Vec::from_iter((0..known.len()).map(|it| type_at(it).unwrap_or(SqlType::Int8)))
    }

    /// Lets a rule name someone, as in `:caller = 0x…`.
    fn test_viewer(&self, comparison: Comparison, literal: &Literal) -> Result<bool, Error> {
        self.expect(literal, SqlType::of(&Type::Identity));
        let [cut, _] = locate(literal, &Field::new(":caller", Type::Identity), self.viewer)?;
        let passes = |it: Identity| comparison.accepts(Datum::Number(it.0).cmp(&cut.datum));
        let other = stand_in(self.viewer);
        match passes(other) == passes(self.viewer) && !matches!(literal, Literal::Caller) {
            true => _ = self.bound.borrow_mut().viewer.get_or_insert(other),
            false => _ = self.caller(),
        }
        Ok(passes(self.viewer))
    }

    /// The value of `:caller`, which makes a plan the viewer's own.
    pub(super) fn caller(&self) -> Identity {
        *self.bound.borrow_mut().viewer.insert(self.viewer)
    }

    fn bind_pattern(
        &self,
        subject: &Operand,
        pattern: &Literal,
        wanted: bool,
    ) -> Result<Filter, Error> {
        let column = self.subject(subject)?;
        let Field { name, ty } = self.field(column);
        if *without_option(ty) != Type::String {
            return Err(bad_query(format!(
                "LIKE needs text, but `{name}` is of type {ty}"
            )));
        }
        self.locate(pattern, column)?;
        let pattern = Pattern::parse(pattern.text().unwrap_or_default())
            .map_err(|problem| bad_query(problem.0))?;

        let (range, is_exact) = super::pattern::range(&pattern);
        let like = Filter::Like(column, pattern, wanted);
        Ok(match (is_exact, wanted) {
            (true, true) => Filter::among(column, range),
            (true, false) => Filter::among(column, range.complement()),
            (false, true) => Filter::all(vec![Filter::among(column, range), like]),
            (false, false) => like,
        })
    }

    fn bind_list(
        &self,
        subject: &Operand,
        list: &[Literal],
        wanted: bool,
    ) -> Result<Filter, Error> {
        let column = self.subject(subject)?;
        let spans = list.iter().map(|literal| self.locate(literal, column));
        let values = ValueSet::of(spans.collect::<Result<Vec<_>, _>>()?);
        Ok(Filter::among(
            column,
            if wanted { values } else { values.complement() },
        ))
    }

    fn bind_null_test(&self, subject: &Operand, wanted: bool) -> Result<Filter, Error> {
        let column = self.subject(subject)?;
        Ok(match (&self.field(column).ty, wanted) {
            (Type::Option(_), true) => Filter::In(column, ValueSet::of([Cut::around(Datum::Null)])),
            (Type::Option(_), false) => Filter::In(column, ValueSet::of([[Cut::FIRST, Cut::LAST]])),
            _ => Filter::constant(!wanted),
        })
    }

    fn subject(&self, operand: &Operand) -> Result<Column, Error> {
        match operand {
            Operand::Column(name) => self.column(name),
            Operand::Literal(literal) => Err(needs_a_column(literal)),
            Operand::Formula(_) => Err(cannot_compute()),
            Operand::Subquery(_) => {
                Err(bad_query("a subquery is compared with a column or :caller"))
            }
        }
    }
}

/// One player of the viewer's kind. A test such as `:caller = 0x…` comes out the same for nearly all of them.
fn stand_in(viewer: Identity) -> Identity {
    match viewer.is_guest() {
        true => Identity::guest(1),
        false => Identity::account(u128::MAX / 2),
    }
}

pub(crate) fn cannot_compute() -> Error {
    bad_query(
        "there is no arithmetic, AVG, DISTINCT, HAVING or LEFT JOIN in a visibility rule, or in a live query that \
         has no rate",
    )
}

fn needs_a_column(literal: &Literal) -> Error {
    bad_query(format!("{literal} is a constant; test a column instead"))
}

pub(crate) fn unknown_qualifier(name: &str) -> Error {
    bad_query(format!(
        "the query has no table called `{name:.64}`; a table with an alias goes by that alone"
    ))
}
