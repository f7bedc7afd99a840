//! Bindings for C#, in C# 7 so that every Unity and Godot can compile them.

use heck::ToLowerCamelCase;
use include_dir::{Dir, include_dir};
use reprise_types::Type;

use crate::model::Model;
use crate::names::{TypeNames, lettered, pascal_case};
use crate::{Dialect, File, Role};

static CLIENT: Dir<'_> = include_dir!("$CARGO_MANIFEST_DIR/../../sdk/csharp/src");

const KEYWORDS: &str = "abstract as base bool break byte case catch char checked class const \
    continue decimal default delegate do double else enum event explicit extern false finally \
    fixed float for foreach goto if implicit in int interface internal is lock long namespace new \
    null object operator out override params private protected public readonly ref return sbyte \
    sealed short sizeof stackalloc static string struct switch this throw true try typeof uint \
    ulong unchecked unsafe ushort using virtual void volatile while";

pub(crate) struct CSharp<'a> {
    pub(crate) namespace: &'a str,
}

impl Dialect for CSharp<'_> {
    fn reserved_types(&self) -> &'static [&'static str] {
        &[
            "World", "Tables", "Events", "Reducers", "Packing", "Reprise", "System",
        ]
    }

    fn reserved_members(&self) -> &'static [&'static str] {
        &[
            "Tables",
            "Events",
            "Reducers",
            "Packing",
            "Equals",
            "GetHashCode",
            "GetType",
            "ToString",
        ]
    }

    fn identifier(&self, name: &str, role: Role) -> String {
        let name = match role {
            Role::Parameter => lettered(name.to_lower_camel_case(), "item"),
            // A query names a variant by asking for the name of its value.
            Role::Variant => lettered(name.to_owned(), "Item"),
            _ => pascal_case(name),
        };
        match KEYWORDS.split(' ').any(|keyword| keyword == name) {
            true => format!("@{name}"),
            false => name,
        }
    }

    fn type_name(&self, ty: &Type, names: &TypeNames) -> String {
        type_name(ty, "", names)
    }

    /// A variant's class is nested in its enum's, where it could hide the type of its own payload.
    fn payload_name(&self, ty: &Type, names: &TypeNames) -> String {
        type_name(ty, &format!("global::{}.", self.namespace), names)
    }

    fn packing(&self, ty: &Type, names: &TypeNames) -> Option<[String; 2]> {
        Some([read(ty, 0, names), write(ty, 0, names)])
    }

    fn files(&self, model: &Model) -> Vec<File> {
        let template = include_str!("../templates/World.cs.jinja");
        let namespace = self.namespace;
        let context = minijinja::context! { namespace, ..minijinja::Value::from_serialize(model) };
        let mut files = vec![File::rendered("World.cs", template, context)];
        copy_client(&CLIENT, &mut files);
        files
    }
}

fn copy_client(folder: &Dir<'_>, files: &mut Vec<File>) {
    for file in folder.files() {
        let path = format!("Reprise/{}", file.path().display());
        files.push(File::fixed(&path, file.contents_utf8().unwrap_or_default()));
    }
    folder.dirs().for_each(|inner| copy_client(inner, files));
}

fn type_name(ty: &Type, prefix: &str, names: &TypeNames) -> String {
    let name = match ty {
        Type::Bool => "bool",
        Type::U8 => "byte",
        Type::U16 => "ushort",
        Type::U32 => "uint",
        Type::U64 => "ulong",
        Type::I8 => "sbyte",
        Type::I16 => "short",
        Type::I32 => "int",
        Type::I64 => "long",
        Type::F32 => "float",
        Type::F64 => "double",
        Type::String => "string",
        Type::Bytes => "byte[]",
        Type::Option(inner) if is_class(inner) => &type_name(inner, prefix, names),
        Type::Option(inner) => &format!("{}?", type_name(inner, prefix, names)),
        Type::List(item) => &format!("IReadOnlyList<{}>", type_name(item, prefix, names)),
        _ if !is_named(ty) => &format!("Reprise.{}", method(ty)),
        _ => &format!("{prefix}{}", names.of(ty)),
    };
    name.to_owned()
}

fn is_named(ty: &Type) -> bool {
    matches!(ty, Type::Struct(parts) | Type::Enum(parts) if !parts.is_empty())
}

/// Whether its values can be null already.
fn is_class(ty: &Type) -> bool {
    match ty {
        Type::String | Type::Bytes | Type::List(_) => true,
        Type::Struct(fields) => !fields.is_empty(),
        Type::Enum(_) => !ty.is_indexable(),
        _ => false,
    }
}

/// The method of `Reader` and of `Writer` for a type that has no class of its own.
fn method(ty: &Type) -> String {
    match ty {
        Type::Option(inner) if is_class(inner) => "Option".to_owned(),
        Type::Option(_) => "Nullable".to_owned(),
        Type::List(_) => "List".to_owned(),
        Type::Struct(_) => "Unit".to_owned(),
        scalar => pascal_case(&scalar.to_string()),
    }
}

/// An expression that takes a value from the reader `_r{depth}`. No parameter's name starts so.
fn read(ty: &Type, depth: usize, names: &TypeNames) -> String {
    let next = depth + 1;
    match ty {
        Type::Option(inner) | Type::List(inner) => {
            let inner = read(inner, next, names);
            format!("_r{depth}.{}(_r{next} => {inner})", method(ty))
        }
        _ if is_named(ty) => format!("Packing.Read{}(_r{depth})", names.of(ty)),
        _ => format!("_r{depth}.{}()", method(ty)),
    }
}

/// A call of a writer's method, in which `$` stands for the value.
fn write(ty: &Type, depth: usize, names: &TypeNames) -> String {
    match ty {
        Type::Option(inner) | Type::List(inner) => {
            let inner = write(inner, depth + 1, names).replace('$', &format!("_v{depth}"));
            let method = method(ty);
            format!(".{method}($, (_w{depth}, _v{depth}) => _w{depth}{inner})")
        }
        _ if is_named(ty) => format!(".Write{}($)", names.of(ty)),
        _ => format!(".{}($)", method(ty)),
    }
}
