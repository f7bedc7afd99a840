//! What a template is given: the part of a schema that its audience may use, in its language's words.

use std::collections::BTreeMap;

use reprise_types::type_names::{is_word, split_label, unlabelled};
use reprise_types::{Field, Index, Reducer, Schema, Table, TableKind, Trigger, Type, Visibility};
use serde::Serialize;

use crate::names::{Named, Scope, TypeNames, pascal_case};
use crate::{Audience, Dialect, Role};

#[derive(Serialize)]
pub(crate) struct Model {
    /// The rows first.
    structs: Vec<Shape>,
    enums: Vec<Shape>,
    /// Those of the enums with which a reducer may fail, each with the name that the module gives it.
    errors: BTreeMap<String, String>,
    tables: Vec<TableModel>,
    events: Vec<TableModel>,
    reducers: Vec<ReducerModel>,
}

/// A struct and its fields, or an enum and its variants.
#[derive(Serialize)]
struct Shape {
    name: String,
    members: Vec<Member>,
    /// The same, as a constructor takes them.
    parameters: Vec<Member>,
    is_enum: bool,
    /// As for a member.
    description: String,
    /// It is greater than that of any type inside it, which C++ must declare first.
    depth: usize,
    /// Whether none of the members holds anything.
    is_plain: bool,
    /// What a variant's class calls its payload, which in C# no variant may be called.
    payload: String,
    /// The variant that stands for those which the module gains later.
    unrecognized: String,
}

/// A field, a column, a variant or a parameter.
#[derive(Clone, Serialize)]
struct Member {
    /// As the module spells it.
    name: String,
    identifier: String,
    ty: String,
    /// The type as the clients describe it, to see whether a world still has it.
    description: String,
    packing: Option<[String; 2]>,
    is_unit: bool,
    /// Whether a query can test it.
    is_comparable: bool,
}

#[derive(Serialize)]
struct TableModel {
    name: String,
    identifier: String,
    row: String,
    /// The class that reads the table's rows from the cache.
    handle: String,
    /// The class that a query's conditions start from.
    columns_type: String,
    columns: Vec<Member>,
    /// The primary key's columns, as the module spells them, each in quotes and with commas between.
    key: String,
    /// The primary key first.
    lookups: Vec<Lookup>,
}

#[derive(Serialize)]
struct Lookup {
    identifier: String,
    is_unique: bool,
    parameters: Vec<Member>,
    /// The same, as the row's fields.
    columns: Vec<Member>,
}

#[derive(Serialize)]
struct ReducerModel {
    name: String,
    identifier: String,
    parameters: Vec<Member>,
    returns: Member,
    signature: String,
}

impl Model {
    pub(crate) fn new(
        schema: &Schema,
        mut errors: Vec<(String, Vec<Field>)>,
        audience: Audience,
        dialect: &dyn Dialect,
    ) -> Self {
        let tables: Vec<_> = (schema.tables.iter().filter(|it| audience.reads(it))).collect();
        let reducers: Vec<_> = (schema.reducers.iter().filter(|it| audience.calls(it))).collect();
        let (mut names, rows) = name_types(&tables, &reducers, dialect);
        errors.sort_by(|left, right| left.0.cmp(&right.0));
        names.reducer = None;
        let errors = errors
            .iter()
            .filter_map(|(name, variants)| {
                Some((name_errors(name, variants, &mut names)?, name.clone()))
            })
            .collect();
        let mut speller = Speller { dialect, names };

        let (events, tables): (Vec<_>, _) =
            (tables.into_iter().zip(rows)).partition(|it| it.0.kind == TableKind::Events);
        let (tables, events) = (speller.tables(tables), speller.tables(events));
        let identifiers = speller.methods(reducers.iter().map(|it| &it.name));
        let named = speller.names.named.clone();
        let mut shapes = |wanted: fn(&Type) -> bool| {
            let named = named.iter().filter(|it| wanted(&it.ty));
            named.map(|it| speller.shape(it)).collect()
        };
        Self {
            structs: shapes(|ty| matches!(ty, Type::Struct(_))),
            enums: shapes(|ty| matches!(ty, Type::Enum(_))),
            errors,
            tables,
            events,
            reducers: (reducers.iter().zip(identifiers))
                .map(|(it, identifier)| speller.reducer(it, identifier))
                .collect(),
        }
    }
}

impl Audience {
    fn reads(self, table: &Table) -> bool {
        self == Self::Owner || table.visibility != Visibility::Private
    }

    fn calls(self, reducer: &Reducer) -> bool {
        match reducer.trigger {
            Trigger::Anyone => true,
            Trigger::Owner | Trigger::Invariant => self == Self::Owner,
            _ => false,
        }
    }
}

/// Also returns the name of each table's row. Rows are named first, so that a reducer that returns
/// one is seen to.
fn name_types(
    tables: &[&Table],
    reducers: &[&Reducer],
    dialect: &dyn Dialect,
) -> (TypeNames, Vec<String>) {
    let mut names = TypeNames::new(dialect.reserved_types());
    let row = |table: &Table| Type::Struct(table.columns.clone());
    let rows = tables.iter().map(|it| names.add(&it.name, &row(it)));
    let rows = rows.collect();

    for table in tables {
        names.visit(&table.name, &row(table));
    }
    for reducer in reducers {
        names.reducer = Some(reducer.name.clone());
        for Field { name, ty } in &reducer.parameters {
            names.visit(&format!("{}_{name}", reducer.name), ty);
        }
        names.visit(&format!("{}_result", reducer.name), &reducer.returns);
    }
    (names, rows)
}

fn name_errors(name: &String, variants: &[Field], names: &mut TypeNames) -> Option<String> {
    let (mut parts, is_sound) = (
        variants.to_vec(),
        is_word(name) && has_sound_names(&Type::Enum(variants.to_vec())),
    );
    parts.first_mut().filter(|_| is_sound)?.name += &format!("@{name}");
    let ty = Type::Enum(parts);
    names.visit(name, &ty);
    Some(names.of(&ty).to_owned())
}

/// No node checks the types of errors, as it does those of a schema.
fn has_sound_names(ty: &Type) -> bool {
    match ty {
        Type::Option(inner) | Type::List(inner) => has_sound_names(inner),
        Type::Struct(parts) | Type::Enum(parts) => parts.iter().all(|part| {
            let (own, label) = split_label(&part.name);
            is_word(own) && label.is_none_or(is_word) && has_sound_names(&part.ty)
        }),
        _ => true,
    }
}

struct Speller<'a> {
    dialect: &'a dyn Dialect,
    names: TypeNames,
}

impl Speller<'_> {
    fn shape(&mut self, Named { name, ty, reducer }: &Named) -> Shape {
        self.names.reducer.clone_from(reducer);
        let (parts, role) = match ty {
            Type::Enum(variants) => (variants, Role::Variant),
            Type::Struct(fields) => (fields, Role::Field),
            _ => unreachable!("only structs and enums have names"),
        };
        let members = self.members(parts, role, name);
        let is_taken = |name: &str| members.iter().any(|it| it.identifier == name);
        let mut payload = if is_taken("Value") {
            "Payload"
        } else {
            "Value"
        }
        .to_owned();
        while is_taken(&payload) {
            payload.push('_');
        }
        let mut unrecognized = "Unrecognized".to_owned();
        while is_taken(&unrecognized) || unrecognized == *name {
            unrecognized.push('_');
        }
        Shape {
            payload,
            unrecognized,
            name: name.to_owned(),
            is_enum: role == Role::Variant,
            description: unlabelled(&ty.to_string()),
            depth: depth(ty),
            is_plain: members.iter().all(|member| member.is_unit),
            members,
            parameters: self.members(parts, Role::Parameter, ""),
        }
    }

    /// Takes each table with the name of its row.
    fn tables(&mut self, tables: Vec<(&Table, String)>) -> Vec<TableModel> {
        let identifiers = self.methods(tables.iter().map(|it| &it.0.name));
        let named = tables.into_iter().zip(identifiers);
        Vec::from_iter(named.map(|((table, row), identifier)| self.table(table, row, identifier)))
    }

    fn table(&mut self, table: &Table, row: String, identifier: String) -> TableModel {
        self.names.reducer = None;
        let title = pascal_case(&table.name);
        let columns = self.members(&table.columns, Role::Field, &row);
        let parameters = self.members(&table.columns, Role::Parameter, "");
        let names = table
            .indexes
            .iter()
            .enumerate()
            .map(|(place, index)| match place {
                0 => "get".to_owned(),
                _ => format!("by_{}", index.name),
            });
        let lookup = |(index, identifier): (&Index, String)| {
            let pick = |members: &[Member]| {
                let places = index.columns.iter().map(|&it| usize::from(it));
                places.map(|place| members[place].clone()).collect()
            };
            Lookup {
                identifier,
                is_unique: index.unique,
                parameters: pick(&parameters),
                columns: pick(&columns),
            }
        };
        let key = table
            .key_columns()
            .map(|it| format!("\"{}\"", unlabelled(&it.name)));
        let lookups = Vec::from_iter(table.indexes.iter().zip(self.methods(names)).map(lookup));
        let methods = Vec::from_iter(lookups.iter().map(|it| &it.identifier));
        let fields = Vec::from_iter(columns.iter().map(|it| &it.identifier));
        TableModel {
            name: table.name.clone(),
            key: Vec::from_iter(key).join(", "),
            identifier,
            handle: self.class(format!("{title}Table"), &methods),
            columns_type: self.class(format!("{title}Columns"), &fields),
            lookups,
            row,
            columns,
        }
    }

    fn reducer(&mut self, reducer: &Reducer, identifier: String) -> ReducerModel {
        self.names.reducer = Some(reducer.name.clone());
        let returns = Field::new("value", reducer.returns.clone());
        ReducerModel {
            name: reducer.name.clone(),
            identifier,
            parameters: self.members(&reducer.parameters, Role::Parameter, ""),
            returns: self.member(&returns, Role::Field, returns.name.clone()),
            signature: unlabelled(&reducer.signature()),
        }
    }

    /// A name for a class that neither another type nor one of its own members has.
    fn class(&mut self, mut name: String, members: &[&String]) -> String {
        loop {
            name = self.names.scope.claim(name);
            if !members.contains(&&name) {
                return name;
            }
        }
    }

    /// Distinct identifiers for the tables, the reducers or the look-ups of one class.
    ///
    /// If two names would have one identifier, both keep the module's spelling. Were it given to the
    /// first, a new reducer could take it over, and a game's calls would silently go to that one.
    fn methods(&self, names: impl Iterator<Item = impl AsRef<str>>) -> Vec<String> {
        let names = Vec::from_iter(names);
        let usual = |name: &str| self.dialect.identifier(name, Role::Method);
        let mut uses = BTreeMap::<_, usize>::new();
        for name in &names {
            *uses.entry(usual(name.as_ref())).or_default() += 1;
        }
        let mut scope = Scope::without(self.dialect.reserved_members());
        let identifier = |name: &str| match uses[&usual(name)] {
            1 => usual(name),
            _ => self.dialect.literal_identifier(name),
        };
        Vec::from_iter(names.iter().map(|it| scope.claim(identifier(it.as_ref()))))
    }

    /// C# lets no member of a class share the name of its `owner`, and two names may differ only in case.
    fn members(&self, fields: &[Field], role: Role, owner: &str) -> Vec<Member> {
        let is_plain_enum = role == Role::Variant && fields.iter().all(|it| it.ty == Type::UNIT);
        let mut scope = match is_plain_enum {
            true => Scope::without(&[]),
            false => Scope::without(&[self.dialect.reserved_members(), &[owner]].concat()),
        };
        let mut identifier =
            |name: &str| scope.claim(self.dialect.identifier(&unlabelled(name), role));
        (fields
            .iter()
            .map(|it| self.member(it, role, identifier(&it.name))))
        .collect()
    }

    fn member(&self, field: &Field, role: Role, identifier: String) -> Member {
        Member {
            name: unlabelled(&field.name),
            identifier,
            ty: match role {
                Role::Variant => self.dialect.payload_name(&field.ty, &self.names),
                _ => self.dialect.type_name(&field.ty, &self.names),
            },
            description: unlabelled(&field.ty.to_string()),
            is_unit: field.ty == Type::UNIT,
            packing: self.dialect.packing(&field.ty, &self.names),
            is_comparable: is_comparable(&field.ty),
        }
    }
}

fn depth(ty: &Type) -> usize {
    match ty {
        Type::Option(inner) | Type::List(inner) => depth(inner),
        Type::Struct(parts) | Type::Enum(parts) => {
            1 + parts.iter().map(|it| depth(&it.ty)).max().unwrap_or(0)
        }
        _ => 0,
    }
}

fn is_comparable(ty: &Type) -> bool {
    match ty {
        Type::Option(inner) => is_comparable(inner),
        _ => !matches!(ty, Type::List(_) | Type::Struct(_)),
    }
}
