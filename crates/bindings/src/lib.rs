//! Writes typed bindings for a module's schema: what `reprise generate` does.
//!
//! A schema becomes a [`model`] in which every name and type is already spelled as one language
//! spells it, and a template for that language lays the model out. The TypeScript and C# clients are
//! written out beside their bindings, so a game needs no package and the two always match.

mod cpp;
mod csharp;
mod model;
mod names;
mod packaged;
mod rust;
mod typescript;

use minijinja::{Environment, UndefinedBehavior};
use reprise_types::type_names::{Vocabulary, label};
use reprise_types::{Schema, Type, wire};
use serde::Serialize;

use crate::model::Model;
use crate::names::TypeNames;
pub use crate::packaged::use_package;
pub use crate::typescript::predicted_files;

/// The first line of each file of the C# client, as releases wrote it before those files had a header.
const HEADERLESS: &str = include_str!("headerless.txt");

/// A language that has a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Language<'a> {
    /// Modules with declarations, which serve TypeScript and JavaScript alike and need no build.
    TypeScript,
    /// For Unity, Godot and .NET.
    CSharp {
        /// Where the bindings are declared.
        namespace: &'a str,
    },
    /// A header for a game that is linked with the client for C and C++.
    Cpp {
        /// Where the bindings are declared.
        namespace: &'a str,
    },
    /// A module for a crate that depends on `reprise-client`.
    Rust,
}

/// Who the bindings are for, and so how much of the schema they show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// What a player may read and call.
    Players,
    /// Also the private tables, and the reducers that need the admin token.
    Owner,
}

/// One file of the bindings.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct File {
    /// Within the folder that holds them all.
    pub path: String,
    /// Its contents.
    pub text: String,
}

/// The files that a game in this language needs, to play in a world with this schema.
/// `vocabulary` is as the module encoded it, and may be empty.
pub fn generate(
    schema: &Schema,
    vocabulary: &[u8],
    language: Language<'_>,
    audience: Audience,
) -> Vec<File> {
    let dialect: &dyn Dialect = match language {
        Language::TypeScript => &typescript::TypeScript,
        Language::CSharp { namespace } => &csharp::CSharp { namespace },
        Language::Cpp { namespace } => &cpp::Cpp { namespace },
        Language::Rust => &rust::Rust,
    };
    let Vocabulary { types, errors } = wire::decode(vocabulary).unwrap_or_default();
    let mut schema = schema.clone();
    label(&mut schema, &types);
    dialect.files(&Model::new(&schema, errors, audience, dialect))
}

/// How one language spells things.
trait Dialect {
    /// Names that a generated type may not take.
    fn reserved_types(&self) -> &'static [&'static str];

    /// Names that a table, a reducer or a field may not take.
    fn reserved_members(&self) -> &'static [&'static str] {
        &[]
    }

    /// What something that the module calls `name` is called in this role.
    fn identifier(&self, name: &str, role: Role) -> String;

    /// What a table, a reducer or a look-up is called if its usual identifier would be another's too.
    /// This keeps more of the module's spelling.
    fn literal_identifier(&self, name: &str) -> String {
        self.identifier(name, Role::Variant)
    }

    fn type_name(&self, ty: &Type, names: &TypeNames) -> String;

    /// The same, as it is written inside an enum.
    fn payload_name(&self, ty: &Type, names: &TypeNames) -> String {
        self.type_name(ty, names)
    }

    /// The code that reads and that writes a value, unless the client finds that out for itself.
    fn packing(&self, _ty: &Type, _names: &TypeNames) -> Option<[String; 2]> {
        None
    }

    fn files(&self, model: &Model) -> Vec<File>;
}

/// What a name stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    Field,
    Variant,
    Parameter,
    /// A table, a reducer or a look-up by an index.
    Method,
}

impl File {
    /// Whether `existing` is this file as it was generated earlier, so that replacing it loses nothing.
    /// It is told by its first line, which names the generator.
    pub fn may_replace(&self, existing: &[u8]) -> bool {
        let existing = String::from_utf8_lossy(existing);
        let Some(first) = existing.trim_start_matches('\u{feff}').lines().next() else {
            return true;
        };
        let mut own = (self.text.lines().take(1)).chain(HEADERLESS.lines());
        own.any(|line| line == first)
    }

    fn fixed(path: &str, text: &str) -> Self {
        let (path, text) = (path.to_owned(), text.to_owned());
        Self { path, text }
    }

    fn rendered(path: &str, template: &str, model: impl Serialize) -> Self {
        let mut environment = Environment::new();
        environment.set_trim_blocks(true);
        environment.set_lstrip_blocks(true);
        environment.set_keep_trailing_newline(true);
        environment.set_undefined_behavior(UndefinedBehavior::Strict);

        let text = environment.render_str(template, model);
        Self::fixed(path, &text.expect("a template suits every model"))
    }
}
