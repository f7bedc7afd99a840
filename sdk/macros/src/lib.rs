//! The attributes and derives of the Rust SDKs. Modules use them through `reprise-module`.

mod data;
mod migration;
mod precomputed;
mod reducer;
mod refusal;
mod table;
#[cfg(test)]
mod tests;

use proc_macro::TokenStream;
use syn::{Error, parse_macro_input, parse_quote};

/// Makes a struct a table, and adds a method to `Tx` that is named after it.
///
/// | On the struct | Means |
/// |---|---|
/// | `#[table]` | Only the owner may read it |
/// | `#[table(public)]` | Everyone may |
/// | `#[table(visible = "owner = :caller")]` | Those may for whom the SQL condition holds |
/// | `#[table(name = "vein")]` | Its name, if not the struct's in snake case |
/// | `#[table(index(rank(level, points)))]` | An index on several columns, reached by `by_rank()` |
/// | `#[table(unique(seat(room, number)))]` | The same, refusing ties |
/// | `#[table(was = "seam")]` | An upgrade gives it the rows of the table that had this name |
///
/// | On a field | Means |
/// |---|---|
/// | `#[key]` | The primary key, or with others, in order, a part of it |
/// | `#[auto]` | Gets the table's next number when it is inserted as 0 |
/// | `#[index]`, `#[unique]` | An index on this column, reached by `by_` and its name |
/// | `#[due]` | Rows are timers, and this is when each one runs |
/// | `#[every]` | How often it repeats: a `Duration`, or an `Option` of one |
/// | `#[cursor]` | Rows are jobs, and this is how far `Tx::sweep` has come |
/// | `#[was(ore)]` | An upgrade gives it the values of the column that had this name |
/// | `#[default(100)]` | An upgrade that adds it gives it this value, and not 0, nothing or the first variant |
#[proc_macro_attribute]
pub fn table(options: TokenStream, item: TokenStream) -> TokenStream {
    table::expand(table::Kind::Rows, options.into(), parse_macro_input!(item)).into()
}

/// Makes a struct an event, for `Tx::emit`. It takes `public`, `visible` and `name`, as a table does.
#[proc_macro_attribute]
pub fn event(options: TokenStream, item: TokenStream) -> TokenStream {
    table::expand(
        table::Kind::Events,
        options.into(),
        parse_macro_input!(item),
    )
    .into()
}

/// Makes a function a reducer. It takes `&mut Tx` and then its arguments.
///
/// | Option | It runs when |
/// |---|---|
/// | none | Anyone calls it |
/// | `owner` | The holder of the admin token calls it |
/// | `timer` | A row of the timer table that it takes is due |
/// | `background` | The same, for work that may wait for calls and for other timers |
/// | `init` | The world is first published |
/// | `upgrade` | A world switches to this module from another |
/// | `connect`, `disconnect` | A player arrives or leaves |
/// | `invariant` | A checker asks whether the game's rules still hold |
///
/// With `budget_us = 5000` it may do about 5 ms of work, instead of about 1.
///
/// With `predict`, clients are given its code and all that it uses, so that they can show its effects at once.
#[proc_macro_attribute]
pub fn reducer(options: TokenStream, item: TokenStream) -> TokenStream {
    reducer::expand(options.into(), parse_macro_input!(item)).into()
}

/// Makes a function convert a table's rows in an upgrade.
///
/// It takes a struct that derives `Data` and has the table's old columns, and returns the new row or
/// a `Result` of one. It is used only when a world's table has just those columns, so it can stay in
/// the source. It may be run on a row more than once.
///
/// `#[migration(consumes(gold, silver))]` says that those columns' values go into others, so that they may be
/// dropped without `--destroy`.
#[proc_macro_attribute]
pub fn migration(options: TokenStream, item: TokenStream) -> TokenStream {
    migration::expand(options.into(), parse_macro_input!(item)).into()
}

/// Lets a `static` have any expression as its value. That is computed when the module is loaded, and costs
/// calls nothing. It may use other such statics, but no table.
///
/// Clients get it only if a predicted reducer uses it. With `#[precomputed(predict)]`, they too compute it just once.
#[proc_macro_attribute]
pub fn precomputed(options: TokenStream, item: TokenStream) -> TokenStream {
    precomputed::expand(&options.into(), &parse_macro_input!(item)).into()
}

/// Lets a struct or an enum be a column, an argument or a result, in a crate that depends on
/// `reprise-types`. Otherwise, `#[data(crate = path)]` says where that crate's items are.
#[proc_macro_derive(Data, attributes(data))]
pub fn data(item: TokenStream) -> TokenStream {
    let derived = data::derive(&parse_macro_input!(item), parse_quote!(::reprise_types));
    derived.unwrap_or_else(Error::into_compile_error).into()
}

/// Lets a struct or an enum be a column, an argument or a result.
///
/// A struct with one unnamed field is stored as that field, and can be indexed if the field can.
/// An enum can be indexed if no variant holds anything, and sorts in the order of its variants.
#[proc_macro_derive(ModuleData, attributes(data))]
pub fn module_data(item: TokenStream) -> TokenStream {
    let derived = data::derive(&parse_macro_input!(item), internal());
    derived.unwrap_or_else(Error::into_compile_error).into()
}

/// Lets a reducer fail with a variant of this enum, as in `.ok_or(ShopError::SoldOut)?`. Bindings have the enum too.
/// A variant may hold values of any types that are `Data` and `Debug`.
#[proc_macro_derive(Refusal)]
pub fn derive_refusal(item: TokenStream) -> TokenStream {
    refusal::derive(&parse_macro_input!(item)).into()
}

/// Where the code that we write for a module finds what it needs.
fn internal() -> syn::Path {
    parse_quote!(::reprise_module::internal)
}

/// The macro that keeps a registration out of the module for clients, or lets it in.
fn presence(is_predicted: bool) -> proc_macro2::TokenStream {
    let internal = internal();
    match is_predicted {
        true => quote::quote! { #internal::predicted },
        false => quote::quote! { #internal::in_world },
    }
}

/// The name that a schema gives to an identifier: `r#move` is `move`.
fn plain_name(identifier: &syn::Ident) -> String {
    syn::ext::IdentExt::unraw(identifier).to_string()
}
