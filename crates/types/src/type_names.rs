//! What a module calls its structs and enums, and the errors that it declares. Only bindings use these.
//!
//! A schema knows a type by its shape alone, so that renaming one is no change to a world. The names follow the
//! schema in a module's description, as a list. While a type is on its way into or out of that list it carries
//! its name as a label on its first part, as in `x@Point`, which tells it from others of its shape.

use std::cell::Cell;

use serde::{Deserialize, Serialize};

use crate::{Field, Schema, Type};

const MARK: char = '@';

thread_local! {
    static IS_LABELLING: Cell<bool> = const { Cell::new(false) };
}

/// The end of a module's description.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Vocabulary {
    /// One for each row, struct and enum that has parts, in the order of the schema. It is empty for one with no name.
    pub types: Vec<String>,
    /// Each enum of errors, with its variants, whose types keep their labels. See [`write_refusal`].
    pub errors: Vec<(String, Vec<Field>)>,
}

/// The message of a reducer that fails with a variant which holds a value: `TooPoor(5) #00000005`. People read
/// what is in the brackets, and bindings read the packed value after it. Any other variant is only its name.
///
/// If two enums have a variant of one name, the brackets begin with the enum: `TooPoor(BankError;5) #00000005`.
pub fn write_refusal(variant: &str, shown: &str, packed: &[u8]) -> String {
    packed
        .iter()
        .fold(format!("{variant}({shown:.200}) #"), |message, byte| {
            message + &format!("{byte:02x}")
        })
}

/// The packed value in such a message, if it is of this variant, which may be given as `BankError.TooPoor`.
pub fn read_refusal(message: &str, variant: &str) -> Option<Vec<u8>> {
    let (family, variant) = variant
        .split_once('.')
        .map_or((None, variant), |it| (Some(it.0), it.1));
    let (shown, digits) = match message.strip_prefix(variant)? {
        "" => ("", ""),
        rest => rest.strip_prefix('(')?.rsplit_once(") #")?,
    };
    let label = shown
        .split_once(';')
        .map(|it| it.0)
        .filter(|it| is_word(it));
    if label
        .zip(family)
        .is_some_and(|(label, family)| label != family)
    {
        return None;
    }
    let byte = |place| u8::from_str_radix(digits.get(place..place + 2)?, 16).ok();
    (0..digits.len()).step_by(2).map(byte).collect()
}

/// Returns what `describe` makes, with a label on each derived type.
pub fn labelled<T>(describe: impl FnOnce() -> T) -> T {
    IS_LABELLING.set(true);
    let described = describe();
    IS_LABELLING.set(false);
    described
}

/// Returns the schema that `describe` makes, and the names of its derived types.
pub fn gather(describe: impl FnOnce() -> Schema) -> (Schema, Vec<String>) {
    let (mut schema, mut names) = (labelled(describe), Vec::new());
    visit_first_parts(&mut schema, &mut |part| {
        let (own, label) = split_label(part);
        names.push(label.unwrap_or_default().to_owned());
        part.truncate(own.len());
    });
    (schema, names)
}

/// The reverse of [`gather`]: labels each type that has a name.
pub fn label(schema: &mut Schema, names: &[String]) {
    let mut names = names.iter();
    visit_first_parts(schema, &mut |part| {
        if let Some(name) = names.next().filter(|it| is_word(it)) {
            *part = format!("{part}{MARK}{name}");
        }
    });
}

/// Whether a name from a module is safe to write into source code.
pub fn is_word(name: &str) -> bool {
    !name.is_empty() && name.chars().all(is_in_word)
}

fn is_in_word(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || letter == '_'
}

/// A part's own name, and that of its type if it carries it.
pub fn split_label(part: &str) -> (&str, Option<&str>) {
    part.split_once(MARK)
        .map_or((part, None), |(own, label)| (own, Some(label)))
}

/// A name, or the description of a type, as it is without labels.
pub fn unlabelled(text: &str) -> String {
    let mut pieces = text.split(MARK);
    let first = pieces.next().into_iter();
    first
        .chain(pieces.map(|it| it.trim_start_matches(is_in_word)))
        .collect()
}

/// Labels a derived type, given as `game::Pair<u8>`, while a schema is being gathered. A wrapper has no parts
/// of its own, so what it wraps keeps its name.
pub(crate) fn label_derived(ty: &mut Type, path: &str) {
    if let (true, Type::Struct(parts) | Type::Enum(parts)) = (IS_LABELLING.get(), ty)
        && let Some(first) = parts.first_mut().filter(|it| !it.name.contains(MARK))
    {
        let paths = path.split(|it| !is_in_word(it) && it != ':');
        let words = paths
            .filter_map(|it| it.rsplit(':').next())
            .filter(|it| !it.is_empty());
        first.name.push(MARK);
        first.name += &Vec::from_iter(words).join("_");
    }
}

fn visit_first_parts(schema: &mut Schema, visit: &mut dyn FnMut(&mut String)) {
    for table in &mut schema.tables {
        visit_parts(&mut table.columns, visit);
    }
    for reducer in &mut schema.reducers {
        reducer
            .parameters
            .iter_mut()
            .for_each(|it| visit_type(&mut it.ty, visit));
        visit_type(&mut reducer.returns, visit);
    }
}

fn visit_type(ty: &mut Type, visit: &mut dyn FnMut(&mut String)) {
    match ty {
        Type::Option(inner) | Type::List(inner) => visit_type(inner, visit),
        Type::Struct(parts) | Type::Enum(parts) => visit_parts(parts, visit),
        _ => {}
    }
}

fn visit_parts(parts: &mut [Field], visit: &mut dyn FnMut(&mut String)) {
    if let Some(first) = parts.first_mut() {
        visit(&mut first.name);
    }
    parts
        .iter_mut()
        .for_each(|it| visit_type(&mut it.ty, visit));
}
