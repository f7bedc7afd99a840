//! Copying what the game passes in. A null or text that is not UTF-8 is an error that names the argument.
//!
//! Each function here is safe if its pointers are null, or good for what the header says that they point to.

use std::ffi::CStr;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use reprise_client::{Config, Expected, Shape};
use reprise_types::evolution::parse_type;
use reprise_types::{Error, ErrorCode};

use crate::abi::{self, List, Member, Text};

/// Ends the variants of an enum for which the bindings can hold others too.
const MORE_VARIANTS: &str = " | ..";

pub(crate) unsafe fn text(text: Text, name: &str) -> Result<String, String> {
    // SAFETY: as this function's caller promises.
    unsafe { optional_text(text, name) }?.ok_or_else(|| format!("`{name}` is null"))
}

pub(crate) unsafe fn optional_text(text: Text, name: &str) -> Result<Option<String>, String> {
    // SAFETY: it is not null, so it ends with a zero.
    let text = (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_str());
    let text = text
        .transpose()
        .map_err(|_| format!("`{name}` is not UTF-8"))?;
    Ok(text.map(str::to_owned))
}

pub(crate) unsafe fn items<'a, T>(list: &List<T>, name: &str) -> Result<&'a [T], String> {
    match list.count {
        0 => Ok(&[]),
        _ if list.first.is_null() => Err(format!("`{name}` is null, and is not empty")),
        count if count > isize::MAX as usize / size_of::<T>() => {
            Err(format!("`{name}` has a negative size"))
        }
        // SAFETY: it is not null, so it points to that many.
        count => Ok(unsafe { std::slice::from_raw_parts(list.first, count) }),
    }
}

pub(crate) unsafe fn texts(list: &List<Text>, name: &str) -> Result<Vec<String>, String> {
    // SAFETY: as this function's caller promises.
    unsafe {
        items(list, name)?
            .iter()
            .map(|&it| text(it, name))
            .collect()
    }
}

/// What a client starts with.
pub(crate) struct Settings {
    pub(crate) config: Config,
    pub(crate) world: String,
    pub(crate) fresh_token: Option<String>,
}

pub(crate) unsafe fn settings(options: *const abi::Options) -> Result<Settings, Error> {
    if options.is_null() {
        return Err(ErrorCode::Malformed.because("`options` is null"));
    }
    // SAFETY: the options of every version begin with it.
    let version = unsafe { options.cast::<u32>().read() };
    if version != abi::VERSION {
        return Err(ErrorCode::UnsupportedVersion.because(format!(
            "`abi` is {version}, and this library's is {}; set it to REPRISE_ABI, from the library's own header",
            abi::VERSION
        )));
    }
    // SAFETY: they are of this version.
    unsafe { read_options(&*options) }.map_err(|problem| ErrorCode::Malformed.because(problem))
}

unsafe fn read_options(options: &abi::Options) -> Result<Settings, String> {
    // SAFETY: as this function's caller promises.
    unsafe {
        let mut config = Config::new(texts(&options.nodes, "nodes")?);
        config.token = optional_text(options.token, "token")?;
        config.authority = optional_text(options.authority, "authority")?.map(Into::into);
        config.discover = options.only_given_nodes == 0;
        config.timestamps = options.timestamps != 0;
        config.expected = declarations(options)?.expected();
        for (time, millis) in [
            (&mut config.patience.ping_after, options.ping_after_ms),
            (&mut config.patience.leave_after, options.leave_after_ms),
            (&mut config.patience.idle, options.idle_ms),
        ] {
            *time = timeout(millis).unwrap_or(*time);
        }
        Ok(Settings {
            config,
            world: text(options.world, "world")?,
            fresh_token: optional_text(options.fresh_token, "fresh_token")?,
        })
    }
}

pub(crate) fn timeout(millis: u32) -> Option<Duration> {
    (millis > 0).then(|| Duration::from_millis(millis.into()))
}

#[derive(PartialEq)]
struct Declarations {
    tables: Vec<DeclaredTable>,
    reducers: Vec<(String, String)>,
}

#[derive(PartialEq)]
struct DeclaredTable {
    name: String,
    key: Vec<String>,
    columns: Vec<(String, String)>,
}

unsafe fn declarations(options: &abi::Options) -> Result<Declarations, String> {
    // SAFETY: as this function's caller promises.
    unsafe {
        let members = |list: &List<Member>, name| -> Result<Vec<_>, String> {
            let member = |it: &Member| Ok((text(it.name, name)?, text(it.ty, name)?));
            items(list, name)?.iter().map(member).collect()
        };
        let table = |it: &abi::Table| {
            let table = DeclaredTable {
                name: text(it.name, "tables")?,
                key: texts(&it.key, "key")?,
                columns: members(&it.columns, "columns")?,
            };
            table.check().map(|()| table)
        };
        let tables = items(&options.tables, "tables")?.iter().map(table);
        Ok(Declarations {
            tables: tables.collect::<Result<_, _>>()?,
            reducers: members(&options.reducers, "reducers")?,
        })
    }
}

/// The text of a type as the node would give it.
pub(crate) fn plain_type(declared: &str) -> String {
    declared.replace(MORE_VARIANTS, "")
}

impl DeclaredTable {
    fn check(&self) -> Result<(), String> {
        let table = &self.name;
        if let Some((name, ty)) =
            (self.columns.iter()).find(|it| parse_type(&plain_type(&it.1)).is_none())
        {
            return Err(format!(
                "`{table}.{name}` is declared as `{ty}`, which is no type"
            ));
        }
        match (self.key.iter()).find(|&name| self.columns.iter().all(|it| it.0 != *name)) {
            Some(name) => Err(format!(
                "the key of `{table}` has `{name}`, which is not among its columns"
            )),
            None => Ok(()),
        }
    }
}

impl Declarations {
    /// The core takes bindings for constants. So each set is kept for good, once, however many clients use it.
    fn expected(self) -> Expected {
        static KEPT: Mutex<Vec<(&Declarations, Expected)>> = Mutex::new(Vec::new());

        let mut kept = KEPT.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(&(_, expected)) = kept.iter().find(|it| *it.0 == self) {
            return expected;
        }
        let own: &'static Self = Box::leak(Box::new(self));
        let pairs = |list: &'static [(String, String)]| -> &'static [_] {
            Vec::from_iter(list.iter().map(|it| (&*it.0, &*it.1))).leak()
        };
        let shape = |table: &'static DeclaredTable| Shape {
            table: &table.name,
            key: Vec::from_iter(table.key.iter().map(String::as_str)).leak(),
            columns: pairs(&table.columns),
        };
        let expected = Expected {
            tables: Vec::from_iter(own.tables.iter().map(shape)).leak(),
            reducers: pairs(&own.reducers),
        };
        kept.push((own, expected));
        expected
    }
}
