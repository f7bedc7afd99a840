//! Bindings for Rust: one module, over the `typed` part of `reprise-client`.

use heck::ToSnakeCase;
use reprise_types::Type;

use crate::model::Model;
use crate::names::{TypeNames, lettered};
use crate::{Dialect, File, Role};

const KEYWORDS: &str = "abstract as async await become box break const continue do dyn else enum \
    extern false final fn for gen if impl in let loop macro match mod move mut override priv pub \
    ref return static struct trait true try type typeof unsafe unsized use virtual where while yield";
/// These cannot be made raw.
const PATH_KEYWORDS: [&str; 4] = ["crate", "self", "Self", "super"];

pub(crate) struct Rust;

impl Dialect for Rust {
    fn reserved_types(&self) -> &'static [&'static str] {
        &[
            "World", "Tables", "Reducers", "Self", "Option", "Result", "String", "Vec",
        ]
    }

    fn identifier(&self, name: &str, role: Role) -> String {
        let name = match role {
            Role::Variant => lettered(name.to_owned(), "Item"),
            _ => lettered(name.to_snake_case(), "item_"),
        };
        if KEYWORDS.split(' ').any(|keyword| keyword == name) {
            format!("r#{name}")
        } else if PATH_KEYWORDS.contains(&name.as_str()) {
            format!("{name}_")
        } else {
            name
        }
    }

    fn type_name(&self, ty: &Type, names: &TypeNames) -> String {
        match ty {
            Type::String => "String".to_owned(),
            Type::Bytes => "types::Blob".to_owned(),
            Type::Identity => "types::Identity".to_owned(),
            Type::Timestamp => "types::Timestamp".to_owned(),
            Type::Duration => "std::time::Duration".to_owned(),
            Type::Option(inner) => format!("Option<{}>", self.type_name(inner, names)),
            Type::List(item) => format!("Vec<{}>", self.type_name(item, names)),
            _ if *ty == Type::UNIT => "()".to_owned(),
            Type::Struct(_) | Type::Enum(_) => names.of(ty).to_owned(),
            number => number.to_string(),
        }
    }

    fn files(&self, model: &Model) -> Vec<File> {
        let template = include_str!("../templates/world.rs.jinja");
        vec![File::rendered("world.rs", template, model)]
    }
}
