//! Gives a report's formulas their types, and divides them between each row and each group.

use reprise_types::write::{Arithmetic, Operation};
use reprise_types::{Error, Field, Type};

use super::{Computed, Report};
use crate::bad_query;
use crate::plan::{Column, Scope, SortKey, check_order, integer_range, without_option};
use crate::sql::{Aggregate, ColumnName, Formula, Function, Literal, Piece, ReportSyntax};

#[derive(Clone, PartialEq)]
enum Node {
    Constant(Operation),
    /// A column, the places of any fields within it, and the type of that.
    Input(Column, Vec<u16>, Type),
    Apply(Operation, Box<[Node; 2]>),
    /// With its argument, and its own type.
    Total(Aggregate, Box<Term>, Type),
}

/// A formula with its usual name and its type.
#[derive(Clone, PartialEq)]
struct Term {
    node: Node,
    field: Field,
}

struct Binder<'a> {
    scope: &'a Scope<'a>,
    report: Report,
    /// A group's keys, and then its totals.
    grouped: Vec<Node>,
}

impl Report {
    pub(crate) fn bind<'a>(syntax: &ReportSyntax, scope: &'a Scope<'a>) -> Result<Self, Error> {
        syntax.check_size()?;
        let report = Self {
            selected: syntax.items.len(),
            is_distinct: syntax.is_distinct,
            ..Self::default()
        };
        let mut binder = Binder {
            scope,
            report,
            grouped: Vec::new(),
        };
        let items = binder.items(syntax)?;
        if !syntax.groups.is_empty()
            || !syntax.having.is_empty()
            || syntax.pieces().any(|it| matches!(it, Piece::Total(_)))
        {
            binder.group(syntax, &items)?;
        }
        items.iter().try_for_each(|it| binder.output(it))?;
        for (formula, is_descending) in &syntax.order {
            let term = item_named(formula, &items).map_or_else(|| binder.term(formula), Ok)?;
            if syntax.is_distinct && !items.iter().any(|it| it.node == term.node) {
                return Err(bad_query("with DISTINCT, sort only by what is selected"));
            }
            let place = binder.report.outputs.fields.len() as u16;
            binder.report.order.push(SortKey::new(
                Column { side: 0, place },
                &varying(&term)?.field,
                *is_descending,
            )?);
            binder.output(&term)?;
        }
        Ok(binder.report)
    }
}

impl Binder<'_> {
    fn items(&self, syntax: &ReportSyntax) -> Result<Vec<Term>, Error> {
        let mut items: Vec<Term> = Vec::new();
        for (formula, alias) in &syntax.items {
            let mut term = self.term(formula)?;
            term.field.name = alias.clone().unwrap_or(term.field.name);
            if items.iter().any(|it| it.field.name == term.field.name) {
                return Err(bad_query(format!(
                    "two columns of the result are called `{:.64}`; rename one with AS",
                    term.field.name
                )));
            }
            items.push(term);
        }
        Ok(items)
    }

    fn group(&mut self, syntax: &ReportSyntax, items: &[Term]) -> Result<(), Error> {
        let mut keys = Vec::new();
        for formula in &syntax.groups {
            // As in SQL, a name here means a table's column before one of the result.
            let own = self.term(formula).and_then(|it| varying(&it).cloned());
            let key = own.or_else(|error| item_named(formula, items).ok_or(error))?;
            self.measure(&key.node, key.field.clone())?;
            self.report.group_fields.push(key.field);
            keys.push(key.node);
        }
        (self.report.keys, self.grouped) = (Some(keys.len()), keys);

        for (left, comparison, right) in &syntax.having {
            let mut sides = [self.term(left)?, self.term(right)?];
            if has_floats(&sides)? {
                let one = constant(Operation::Float(1_f64.to_bits()), Type::F64);
                for side in sides
                    .iter_mut()
                    .filter(|it| integer_range(without_option(&it.field.ty)).is_some())
                {
                    *side = arithmetic(Arithmetic::Multiply, [side.clone(), one.clone()])?;
                }
            }
            let test = self.compile(
                &Node::Apply(comparison.operation(), Box::new(sides.map(|it| it.node))),
                true,
            )?;
            self.report.having.push(test);
        }
        Ok(())
    }

    fn output(&mut self, term: &Term) -> Result<(), Error> {
        let formula = self.compile(&term.node, self.report.keys.is_some())?;
        self.report.outputs.push(term.field.clone(), formula);
        Ok(())
    }

    fn measure(&mut self, node: &Node, field: Field) -> Result<(), Error> {
        let formula = self.compile(node, false)?;
        self.report.measures.push(field, formula);
        Ok(())
    }

    /// The operations that work it out from a group, or else from the inputs.
    fn compile(&mut self, node: &Node, is_of_group: bool) -> Result<Vec<Operation>, Error> {
        if let Some(place) = self.grouped.iter().position(|it| is_of_group && it == node) {
            return Ok(vec![Operation::Column(place as u16)]);
        }
        match node {
            Node::Constant(constant) => Ok(vec![constant.clone()]),
            Node::Apply(operation, sides) => Ok([
                self.compile(&sides[0], is_of_group)?,
                self.compile(&sides[1], is_of_group)?,
                vec![operation.clone()],
            ]
            .concat()),
            Node::Input(column, ..) if is_of_group => Err(bad_query(format!(
                "`{}` may differ among the rows that are added up; put it in GROUP BY",
                self.scope.field(*column).name
            ))),
            Node::Input(column, path, ty) => {
                self.report.inputs.push((*column, path.clone()));
                self.report.input_fields.push(Field::new("", ty.clone()));
                Ok(vec![Operation::Column(self.report.inputs.len() as u16 - 1)])
            }
            Node::Total(..) if !is_of_group => Err(bad_query(
                "a total cannot be inside another, or in GROUP BY",
            )),
            Node::Total(total, argument, ty) => {
                self.measure(&argument.node, Field::new("", optional(&argument.field.ty)))?;
                self.report.totals.push(*total);
                self.report.group_fields.push(Field::new("", ty.clone()));
                self.grouped.push(node.clone());
                self.compile(node, true)
            }
        }
    }

    fn term(&self, formula: &Formula) -> Result<Term, Error> {
        let mut stack: Vec<Term> = Vec::new();
        for piece in formula {
            let mut pop = || stack.pop().expect("operands come before their operator");
            let term = match piece {
                Piece::Literal(literal) => number(literal)?,
                Piece::Null => return Err(only_numbers()),
                Piece::Column(name) => self.column(name)?,
                Piece::Field(name) => field_of(pop(), name)?,
                Piece::Total(aggregate) => total(*aggregate, pop())?,
                Piece::Operator(operator) => {
                    let right = pop();
                    arithmetic(*operator, [pop(), right])?
                }
            };
            self.scope.spend(term.field.footprint())?;
            stack.push(term);
        }
        Ok(stack.pop().expect("a formula has a value"))
    }

    /// `a.b` is a table's column if there is one, and otherwise a column's field.
    fn column(&self, name: &ColumnName) -> Result<Term, Error> {
        let column = match (self.scope.column(name), &name.table) {
            (Err(error), Some(first)) => {
                let outer = self.column(&ColumnName {
                    table: None,
                    column: first.clone(),
                });
                return field_of(outer.map_err(|_| error)?, &name.column);
            }
            (found, _) => found?,
        };
        let field = self.scope.field(column).clone();
        Ok(Term {
            node: Node::Input(column, Vec::new(), field.ty.clone()),
            field,
        })
    }
}

impl Computed {
    fn push(&mut self, field: Field, formula: Vec<Operation>) {
        self.fields.push(field);
        self.formulas.push(formula);
    }
}

/// The column of the result that a bare name or a number stands for.
fn item_named(formula: &Formula, items: &[Term]) -> Option<Term> {
    match &formula[..] {
        [
            Piece::Column(ColumnName {
                table: None,
                column,
            }),
        ] => items.iter().find(|it| it.field.name == *column).cloned(),
        [Piece::Literal(Literal::Number(digits))] => items
            .get(digits.parse::<usize>().ok()?.checked_sub(1)?)
            .cloned(),
        _ => None,
    }
}

fn varying(term: &Term) -> Result<&Term, Error> {
    match term.node {
        Node::Constant(_) => Err(bad_query("the result has no column of that number")),
        _ => Ok(term),
    }
}

fn constant(operation: Operation, ty: Type) -> Term {
    Term {
        node: Node::Constant(operation),
        field: Field::new("value", ty),
    }
}

fn number(literal: &Literal) -> Result<Term, Error> {
    let integer = |text: &str| {
        text.parse()
            .ok()
            .map(|it| constant(Operation::Integer(it), Type::I64))
    };
    let float = |text: &str| {
        text.parse()
            .ok()
            .map(|it: f64| constant(Operation::Float(it.to_bits()), Type::F64))
    };
    let term = match literal {
        Literal::Bool(flag) => Some(constant(Operation::Bool(*flag), Type::Bool)),
        Literal::Number(text) => integer(text).or_else(|| float(text)),
        // The result's types must be known before the argument is.
        Literal::Parameter(_, argument) => integer(argument.as_deref().unwrap_or("1")),
        _ => None,
    };
    term.ok_or_else(only_numbers)
}

fn field_of(Term { node, field }: Term, name: &str) -> Result<Term, Error> {
    if let Node::Input(column, mut path, Type::Struct(fields)) = node
        && let Some((place, field)) = (0..).zip(fields).find(|(_, it)| it.name == name)
    {
        path.push(place);
        return Ok(Term {
            node: Node::Input(column, path, field.ty.clone()),
            field,
        });
    }
    Err(bad_query(format!(
        "`{}` is of type {}, which has no field `{name:.64}`",
        field.name, field.ty
    )))
}

fn arithmetic(operator: Arithmetic, sides: [Term; 2]) -> Result<Term, Error> {
    let ty = if has_floats(&sides)? {
        Type::F64
    } else {
        Type::I64
    };
    let node = Node::Apply(
        Operation::Arithmetic(operator),
        Box::new(sides.map(|it| it.node)),
    );
    Ok(Term {
        node,
        field: Field::new("value", optional(&ty)),
    })
}

fn total(aggregate: Aggregate, argument: Term) -> Result<Term, Error> {
    let is_float = || has_floats(std::slice::from_ref(&argument));
    let ty = match aggregate.function {
        Function::Count => Type::U64,
        Function::Sum => optional(if is_float()? { &Type::F64 } else { &Type::I64 }),
        Function::Avg => is_float().map(|_| optional(&Type::F64))?,
        Function::Min | Function::Max => {
            check_order(&argument.field).map(|()| optional(&argument.field.ty))?
        }
    };
    let field = Field::new(
        &format!("{:?}", aggregate.function).to_lowercase(),
        ty.clone(),
    );
    Ok(Term {
        node: Node::Total(aggregate, Box::new(argument), ty),
        field,
    })
}

/// Fails unless they are all numbers.
fn has_floats(terms: &[Term]) -> Result<bool, Error> {
    terms.iter().try_fold(false, |any, Term { field, .. }| {
        match without_option(&field.ty) {
            Type::F32 | Type::F64 => Ok(true),
            ty if integer_range(ty).is_some() => Ok(any),
            ty => Err(bad_query(format!(
                "that needs a number, but `{}` is of type {ty}",
                field.name
            ))),
        }
    })
}

fn optional(ty: &Type) -> Type {
    Type::Option(Box::new(without_option(ty).clone()))
}

fn only_numbers() -> Error {
    bad_query("outside WHERE, a constant must be a number, and an argument a whole one")
}
