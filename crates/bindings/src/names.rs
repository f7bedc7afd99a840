//! Names for a schema's structs and enums.
//!
//! Each has the name that its module gave it. One with none, such as a tuple, is named after the first place that it is
//! used: `ItemKind` for the column `item.kind`, and `GatherResult` for what `gather` returns. A reducer
//! shares the tables' types, and never another reducer's: two that happen to have one shape are
//! unrelated, and adding one must not rename the other's.

use heck::ToUpperCamelCase;
use reprise_types::Type;
use reprise_types::type_names::{split_label, unlabelled};

/// A set of names in which no two are the same.
pub(crate) struct Scope(Vec<String>);

impl Scope {
    pub(crate) fn without(reserved: &[&str]) -> Self {
        Self(reserved.iter().map(|&name| name.to_owned()).collect())
    }

    /// Takes this name, or if it is taken, one like it.
    pub(crate) fn claim(&mut self, mut name: String) -> String {
        while self.0.contains(&name) {
            name.push('_');
        }
        self.0.push(name.clone());
        name
    }
}

pub(crate) struct TypeNames {
    pub(crate) scope: Scope,
    /// In the order that they were met.
    pub(crate) named: Vec<Named>,
    /// The reducer whose types are being named or looked up, if it is not the tables'.
    pub(crate) reducer: Option<String>,
}

#[derive(Clone)]
pub(crate) struct Named {
    pub(crate) name: String,
    pub(crate) ty: Type,
    /// The only reducer that uses it, or `None` for a type of the tables.
    pub(crate) reducer: Option<String>,
}

impl TypeNames {
    pub(crate) fn new(reserved: &[&str]) -> Self {
        Self {
            scope: Scope::without(reserved),
            named: Vec::new(),
            reducer: None,
        }
    }

    /// Names a struct or an enum, even if another of its shape has a name. Its parts get none yet.
    pub(crate) fn add(&mut self, place: &str, ty: &Type) -> String {
        let name = self
            .scope
            .claim(label_of(ty).map_or_else(|| pascal_case(place), type_case));
        self.named.push(Named {
            name: name.clone(),
            ty: ty.clone(),
            reducer: self.reducer.clone().filter(|_| label_of(ty).is_none()),
        });
        name
    }

    /// Names whatever in this type needs a name and has none.
    pub(crate) fn visit(&mut self, place: &str, ty: &Type) {
        match ty {
            Type::Option(inner) | Type::List(inner) => self.visit(place, inner),
            Type::Struct(parts) | Type::Enum(parts) if !parts.is_empty() => {
                if self.find(ty).is_none() {
                    self.add(place, ty);
                }
                let place = label_of(ty).unwrap_or(place);
                for part in parts {
                    self.visit(&format!("{place}_{}", unlabelled(&part.name)), &part.ty);
                }
            }
            _ => {}
        }
    }

    pub(crate) fn of(&self, ty: &Type) -> &str {
        self.find(ty).expect("every type has been visited")
    }

    fn find(&self, ty: &Type) -> Option<&str> {
        let is_in_scope = |it: &&Named| it.reducer.is_none() || it.reducer == self.reducer;
        let mut in_scope = self.named.iter().filter(is_in_scope);
        Some(&in_scope.find(|it| it.ty == *ty)?.name)
    }
}

fn label_of(ty: &Type) -> Option<&str> {
    match ty {
        Type::Struct(parts) | Type::Enum(parts) => split_label(&parts.first()?.name).1,
        _ => None,
    }
}

/// A name that begins with a capital is no language's keyword, and is kept as it is.
fn type_case(name: &str) -> String {
    match name.starts_with(|first: char| first.is_ascii_uppercase()) {
        true => name.to_owned(),
        false => pascal_case(name),
    }
}

pub(crate) fn pascal_case(name: &str) -> String {
    lettered(name.to_upper_camel_case(), "Item")
}

/// A name may start with a digit, as a tuple's fields do, but an identifier may not.
pub(crate) fn lettered(name: String, prefix: &str) -> String {
    match name.starts_with(|first: char| first.is_ascii_alphabetic()) {
        true => name,
        false => format!("{prefix}{name}"),
    }
}
