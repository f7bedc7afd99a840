//! Bindings for C++17: one header, over the `reprise.hpp` that comes with the client's library.

use heck::ToSnakeCase;
use reprise_types::Type;

use crate::model::Model;
use crate::names::{TypeNames, lettered};
use crate::{Dialect, File, Role};

/// The language's own, and then the macros that common platforms and engines define.
const KEYWORDS: &str = "alignas alignof and and_eq asm auto bitand bitor bool break case catch char char8_t char16_t \
    char32_t class co_await co_return co_yield compl concept const const_cast consteval constexpr constinit continue \
    decltype default delete do double dynamic_cast else enum explicit export extern false float for friend goto if \
    inline int long mutable namespace new noexcept not not_eq nullptr operator or or_eq private protected public \
    register reinterpret_cast requires return short signed sizeof static static_assert static_cast struct switch \
    template this thread_local throw true try typedef typeid typename union unsigned using virtual void volatile \
    wchar_t while xor xor_eq \
    assert check ensure errno far linux max min near stderr stdin stdout unix verify EOF NULL";

pub(crate) struct Cpp<'a> {
    pub(crate) namespace: &'a str,
}

impl Dialect for Cpp<'_> {
    fn reserved_types(&self) -> &'static [&'static str] {
        &["World", "Tables", "Events", "Reducers"]
    }

    /// A member of any of these names would hide a namespace, or something that an enum with payloads inherits.
    fn reserved_members(&self) -> &'static [&'static str] {
        &[
            "std", "reprise", "of", "which", "get_if", "Tables", "Events", "Reducers",
        ]
    }

    fn identifier(&self, name: &str, role: Role) -> String {
        let name = match role {
            Role::Variant => lettered(name.to_owned(), "Item"),
            _ => lettered(name.to_snake_case(), "item_"),
        };
        match KEYWORDS.split_whitespace().any(|keyword| keyword == name) {
            true => format!("{name}_"),
            false => name,
        }
    }

    fn type_name(&self, ty: &Type, names: &TypeNames) -> String {
        let name = match ty {
            Type::Bool => "bool",
            Type::F32 => "float",
            Type::F64 => "double",
            Type::String => "std::string",
            Type::Bytes => "reprise::Blob",
            Type::Identity => "reprise::Identity",
            Type::Timestamp => "reprise::Timestamp",
            Type::Duration => "reprise::Duration",
            Type::Option(inner) => &format!("std::optional<{}>", self.type_name(inner, names)),
            Type::List(item) => &format!("std::vector<{}>", self.type_name(item, names)),
            _ if *ty == Type::UNIT => "reprise::Unit",
            // A member may have the name of a type, and would hide it.
            Type::Struct(_) | Type::Enum(_) => &format!("::{}::{}", self.namespace, names.of(ty)),
            integer => {
                let name = integer.to_string().replace('i', "int").replace('u', "uint");
                &format!("std::{name}_t")
            }
        };
        name.to_owned()
    }

    fn files(&self, model: &Model) -> Vec<File> {
        let template = include_str!("../templates/world.hpp.jinja");
        let namespace = self.namespace;
        let context = minijinja::context! { namespace, ..minijinja::Value::from_serialize(model) };
        vec![File::rendered("world.hpp", template, context)]
    }
}
