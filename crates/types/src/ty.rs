//! The types of columns, arguments and results.

use std::fmt;

use serde::{Deserialize, Serialize, Serializer};

use crate::limits::MAX_TYPE_DEPTH;
use crate::{Data, Malformed, Reader};

/// What a packed value holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "Vec<Node>")]
#[allow(missing_docs)]
pub enum Type {
    Bool,
    U8,
    U16,
    U32,
    U64,
    I8,
    I16,
    I32,
    I64,
    F32,
    F64,
    String,
    Bytes,
    Identity,
    Timestamp,
    /// A span of time, to the microsecond.
    Duration,
    Option(Box<Type>),
    List(Box<Type>),
    Struct(Vec<Field>),
    /// At most 256 variants.
    Enum(Vec<Variant>),
}

/// A column, a parameter or a part of a struct.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Field {
    /// Unique among its neighbours.
    pub name: String,
    /// What it holds.
    pub ty: Type,
}

/// One case of an enum. Without a payload, its type is [`Type::UNIT`].
pub type Variant = Field;

impl Field {
    /// Names a type.
    pub fn new(name: &str, ty: Type) -> Self {
        let name = name.to_owned();
        Self { name, ty }
    }

    /// About how much memory a copy of it takes.
    pub fn footprint(&self) -> usize {
        size_of::<String>() + self.name.len() + self.ty.footprint()
    }
}

impl Type {
    /// Nothing, in no bytes.
    pub const UNIT: Self = Self::Struct(Vec::new());

    pub(crate) const SCALARS: [(Self, &str); 16] = [
        (Self::Bool, "bool"),
        (Self::U8, "u8"),
        (Self::U16, "u16"),
        (Self::U32, "u32"),
        (Self::U64, "u64"),
        (Self::I8, "i8"),
        (Self::I16, "i16"),
        (Self::I32, "i32"),
        (Self::I64, "i64"),
        (Self::F32, "f32"),
        (Self::F64, "f64"),
        (Self::String, "string"),
        (Self::Bytes, "bytes"),
        (Self::Identity, "identity"),
        (Self::Timestamp, "timestamp"),
        (Self::Duration, "duration"),
    ];

    /// The size of a number, time or identity. Any bytes of that size are a valid one.
    #[inline]
    pub fn number_bytes(&self) -> Option<usize> {
        match self {
            Self::U8 | Self::I8 => Some(1),
            Self::U16 | Self::I16 => Some(2),
            Self::U32 | Self::I32 | Self::F32 => Some(4),
            Self::U64 | Self::I64 | Self::F64 | Self::Timestamp | Self::Duration => Some(8),
            Self::Identity => Some(16),
            _ => None,
        }
    }

    /// About how much memory a copy of it takes.
    pub fn footprint(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Option(inner) | Self::List(inner) => inner.footprint(),
                Self::Struct(parts) | Self::Enum(parts) => parts.iter().map(Field::footprint).sum(),
                _ => 0,
            }
    }

    /// Whether values have an order that a key or an index can use.
    pub fn is_indexable(&self) -> bool {
        match self {
            Self::F32 | Self::F64 | Self::List(_) | Self::Struct(_) => false,
            Self::Option(inner) => inner.is_indexable(),
            Self::Enum(variants) => variants.iter().all(|variant| variant.ty == Self::UNIT),
            _ => true,
        }
    }

    /// Takes one packed value of this type, checking it, and returns its bytes.
    #[inline]
    pub fn take<'a>(&self, reader: &mut Reader<'a>) -> Result<&'a [u8], Malformed> {
        if let Some(size) = self.number_bytes() {
            return reader.take(size);
        }
        let start = reader.rest();
        self.skip_compound(reader)?;
        Ok(&start[..start.len() - reader.rest().len()])
    }

    fn skip_compound(&self, reader: &mut Reader<'_>) -> Result<(), Malformed> {
        match self {
            Self::Bool => bool::unpack(reader).map(drop),
            Self::String => reader.text().map(drop),
            Self::Bytes => reader.bytes().map(drop),
            Self::Option(inner) => match bool::unpack(reader)? {
                true => inner.take(reader).map(drop),
                false => Ok(()),
            },
            Self::List(item) => (0..reader.count()?).try_for_each(|_| item.take(reader).map(drop)),
            Self::Struct(fields) => {
                (fields.iter()).try_for_each(|field| field.ty.take(reader).map(drop))
            }
            Self::Enum(variants) => variant(variants, reader.byte()?)?.ty.take(reader).map(drop),
            _ => unreachable!("numbers are taken by their size"),
        }
    }

    fn scalar_tag(&self) -> usize {
        let tag = Self::SCALARS.iter().position(|(scalar, _)| scalar == self);
        tag.expect("every type without parts is listed")
    }
}

pub(crate) fn variant(variants: &[Variant], tag: u8) -> Result<&Variant, Malformed> {
    let variant = variants.get(usize::from(tag));
    variant.ok_or(Malformed("an enum has no such variant"))
}

impl fmt::Display for Type {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let list = |fields: &[Field], separator| {
            let describe = |field: &Field| match field.ty == Self::UNIT {
                true => field.name.clone(),
                false => format!("{}: {}", field.name, field.ty),
            };
            fields
                .iter()
                .map(describe)
                .collect::<Vec<_>>()
                .join(separator)
        };
        match self {
            Self::Option(inner) => write!(formatter, "option<{inner}>"),
            Self::List(item) => write!(formatter, "list<{item}>"),
            Self::Struct(fields) => write!(formatter, "{{{}}}", list(fields, ", ")),
            Self::Enum(variants) => write!(formatter, "({})", list(variants, " | ")),
            scalar => formatter.write_str(Self::SCALARS[scalar.scalar_tag()].1),
        }
    }
}

/// A type travels as a flat list, each node before its parts, so that a hostile schema cannot
/// overflow the decoder's stack.
#[derive(Serialize, Deserialize)]
enum Node<Name = String> {
    Scalar(u8),
    Option,
    List,
    Struct(Vec<Name>),
    Enum(Vec<Name>),
}

impl Serialize for Type {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut nodes = Vec::new();
        flatten(self, &mut nodes);
        nodes.serialize(serializer)
    }
}

fn flatten<'a>(ty: &'a Type, nodes: &mut Vec<Node<&'a str>>) {
    let names = |fields: &'a [Field]| fields.iter().map(|it| it.name.as_str()).collect();
    nodes.push(match ty {
        Type::Option(_) => Node::Option,
        Type::List(_) => Node::List,
        Type::Struct(fields) => Node::Struct(names(fields)),
        Type::Enum(variants) => Node::Enum(names(variants)),
        scalar => Node::Scalar(scalar.scalar_tag() as u8),
    });
    match ty {
        Type::Option(part) | Type::List(part) => flatten(part, nodes),
        Type::Struct(parts) | Type::Enum(parts) => {
            parts.iter().for_each(|part| flatten(&part.ty, nodes))
        }
        _ => {}
    }
}

impl TryFrom<Vec<Node>> for Type {
    type Error = Malformed;

    fn try_from(nodes: Vec<Node>) -> Result<Self, Malformed> {
        assemble(&mut nodes.into_iter(), 0)
    }
}

fn assemble(nodes: &mut std::vec::IntoIter<Node>, depth: usize) -> Result<Type, Malformed> {
    if depth > MAX_TYPE_DEPTH {
        return Err(Malformed("a type nests too deeply"));
    }
    let node = nodes.next().ok_or(Malformed("a type is incomplete"))?;
    let mut part = || assemble(nodes, depth + 1);
    let mut fields = |names: Vec<String>| -> Result<Vec<Field>, Malformed> {
        let field = |name| part().map(|ty| Field { name, ty });
        names.into_iter().map(field).collect()
    };
    Ok(match node {
        Node::Struct(names) => Type::Struct(fields(names)?),
        Node::Enum(names) => Type::Enum(fields(names)?),
        Node::Option => Type::Option(Box::new(part()?)),
        Node::List => Type::List(Box::new(part()?)),
        Node::Scalar(tag) => match Type::SCALARS.get(usize::from(tag)) {
            Some((scalar, _)) => scalar.clone(),
            None => return Err(Malformed("a type is unknown")),
        },
    })
}
