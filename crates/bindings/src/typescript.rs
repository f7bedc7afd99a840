//! Bindings for TypeScript and JavaScript. Everything keeps the name that the module gave it.

use base64::prelude::{BASE64_STANDARD, Engine};
use reprise_types::Type;

use crate::model::Model;
use crate::names::{TypeNames, lettered};
use crate::{Dialect, File, Role};

const KEYWORDS: &str = "arguments await break case catch class const continue debugger default \
    delete do else enum eval export extends false finally for function if implements import in \
    instanceof interface let new null package private protected public return static super switch \
    this throw true try typeof var void while with yield";

/// The files that hold a module for clients. As text it needs no loader, in a page, a bundler or Node.
pub fn predicted_files(module: &[u8]) -> [File; 2] {
    const HEADER: &str = "// Written by `reprise generate`. Do not edit.";

    let text = BASE64_STANDARD.encode(module);
    let code = format!(
        "{HEADER}\n\nconst TEXT = \"{text}\";\n\n\
         export default function predicted() {{\n  \
           const binary = atob(TEXT);\n  \
           const bytes = new Uint8Array(binary.length);\n  \
           for (let place = 0; place < bytes.length; place++) bytes[place] = binary.charCodeAt(place);\n  \
           return bytes;\n\
         }}\n"
    );
    let types = format!(
        "{HEADER}\n\nimport type {{ PredictedReducers }} from \"./reprise.js\";\n\n\
         /** The reducers that are marked `predict`. Give it to `World.connect` as the option `predict`. */\n\
         declare const predicted: PredictedReducers;\n\
         export default predicted;\n"
    );
    [
        File::fixed("predicted.js", &code),
        File::fixed("predicted.d.ts", &types),
    ]
}

pub(crate) struct TypeScript;

impl Dialect for TypeScript {
    fn reserved_types(&self) -> &'static [&'static str] {
        &[
            "World",
            "CallError",
            "RepriseError",
            "Interpolator",
            "Promise",
            "Record",
            "Uint8Array",
        ]
    }

    fn identifier(&self, name: &str, role: Role) -> String {
        let is_keyword = KEYWORDS.split(' ').any(|keyword| keyword == name);
        let is_word = !name.starts_with(|first: char| first.is_ascii_digit());
        match role {
            Role::Parameter if is_keyword => format!("{name}_"),
            Role::Parameter => lettered(name.to_owned(), "item"),
            // Written plainly in an object, it would set the prototype.
            _ if name == "__proto__" => format!("[{name:?}]"),
            _ if is_word => name.to_owned(),
            _ => format!("{name:?}"),
        }
    }

    fn type_name(&self, ty: &Type, names: &TypeNames) -> String {
        match ty {
            Type::Bool => "boolean".to_owned(),
            Type::U64 | Type::I64 | Type::Timestamp | Type::Duration => "bigint".to_owned(),
            Type::String | Type::Identity => "string".to_owned(),
            Type::Bytes => "Uint8Array".to_owned(),
            Type::Option(inner) => format!("{} | null", self.type_name(inner, names)),
            Type::List(item) if matches!(**item, Type::Option(_)) => {
                format!("({})[]", self.type_name(item, names))
            }
            Type::List(item) => format!("{}[]", self.type_name(item, names)),
            _ if *ty == Type::UNIT => "Record<string, never>".to_owned(),
            Type::Struct(_) | Type::Enum(_) => names.of(ty).to_owned(),
            _ => "number".to_owned(),
        }
    }

    fn files(&self, model: &Model) -> Vec<File> {
        let client = include_str!("../../../sdk/typescript/dist/reprise.js");
        let client_types = include_str!("../../../sdk/typescript/dist/reprise.d.ts");
        let world = include_str!("../templates/world.js.jinja");
        let world_types = include_str!("../templates/world.d.ts.jinja");
        vec![
            File::rendered("world.js", world, model),
            File::rendered("world.d.ts", world_types, model),
            File::fixed("reprise.js", client),
            File::fixed("reprise.d.ts", client_types),
        ]
    }
}
