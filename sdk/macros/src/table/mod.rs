//! Expands `#[table]` and `#[event]`.
//!
//! A table `Vein` gets `Data`, `Row` and a registered declaration. For `tx.vein().by_chunk()` it
//! also gets a trait, `VeinAccess`, that extends `Tx`, and a handle with a method for each index.
//! The handle is called `__VeinTable`, so that a game may have a table that is called `VeinTable`.

mod parse;

use proc_macro2::TokenStream;
use quote::{format_ident, quote, quote_spanned};
use syn::spanned::Spanned;
use syn::{Error, ItemStruct, Result};

use self::parse::{Column, Index, Readers, Table};
use crate::{data, internal, plain_name};

#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Rows,
    Events,
}

pub(crate) fn expand(kind: Kind, options: TokenStream, mut item: ItemStruct) -> TokenStream {
    let generated = generate(kind, options, &mut item).unwrap_or_else(Error::into_compile_error);
    quote! { #item #generated }
}

fn generate(kind: Kind, options: TokenStream, item: &mut ItemStruct) -> Result<TokenStream> {
    let columns = parse::take_columns(item)?;
    let (row, internal) = (&item.ident, internal());
    let table = Table::parse(kind, options, row, columns)?;
    let data = data::derive(&item.clone().into(), internal.clone())?;

    let declaration = declaration(row, &table);
    let (traits, access) = match kind {
        Kind::Rows => (row_traits(row, &table), Some(access(item, &table))),
        Kind::Events => (event_trait(row), None),
    };
    Ok(quote! {
        #data
        #access
        const _: () = {
            use #internal as __sdk;

            static DECLARATION: __sdk::TableDeclaration = #declaration;
            __sdk::inventory::submit!(__sdk::Declaration::Table(&DECLARATION));
            #traits
        };
    })
}

fn declaration(row: &syn::Ident, table: &Table) -> TokenStream {
    let name = &table.name;
    let readers = match &table.readers {
        Readers::Private => quote! { Private },
        Readers::Public => quote! { Public },
        Readers::Rule(rule) => quote! { Rule(#rule) },
    };
    let indexes = table.indexes.iter().map(|index| {
        let (name, places, unique) = (&index.name, &index.places, index.is_unique);
        quote! { __sdk::IndexDeclaration { name: #name, columns: &[#(#places),*], unique: #unique } }
    });
    let [auto, due, every] = ["auto", "due", "every"].map(|mark| match table.marked(mark) {
        Some((place, _)) => quote! { Some(#place) },
        None => quote! { None },
    });
    let heritage = heritage(table);
    quote! {
        __sdk::TableDeclaration {
            name: #name,
            id: ::std::sync::atomic::AtomicU32::new(0),
            readers: __sdk::Readers::#readers,
            ty: <#row as __sdk::Data>::ty,
            indexes: &[#(#indexes),*],
            auto: #auto,
            due: #due,
            every: #every,
            heritage: #heritage,
        }
    }
}

fn heritage(table: &Table) -> TokenStream {
    let renamed = table.columns.iter().filter_map(|column| {
        let (name, was) = (plain_name(&column.name), plain_name(column.was.as_ref()?));
        Some(quote! { (#name, #was) })
    });
    let defaults = table.columns.iter().filter_map(|column| {
        let (name, ty, value) = (
            plain_name(&column.name),
            &column.ty,
            column.default.as_ref()?,
        );
        let packed = quote! { <#ty as __sdk::Data>::to_packed(&(#value)) };
 Some(quote! { (#name, || if __sdk::IS_PREDICTING { ::std::vec::Vec::new() } else { #packed }) })
    });
    let was = (table.was.as_ref()).map_or(quote! { None }, |was| quote! { Some(#was) });
    quote! {
        __sdk::HeritageDeclaration { was: #was, renamed: &[#(#renamed),*], defaults: &[#(#defaults),*] }
    }
}

fn event_trait(row: &syn::Ident) -> TokenStream {
    quote! {
        impl __sdk::Event for #row {
            fn declaration() -> &'static __sdk::TableDeclaration { &DECLARATION }
        }
    }
}

fn row_traits(row: &syn::Ident, table: &Table) -> TokenStream {
    let key = &table.indexes[0];
    let (key_types, key_names) = (
        type_list(table, key),
        columns(table, key).map(|it| &it.name),
    );
    let set_number = table.marked("auto").map(|(_, Column { name, ty, .. })| {
        quote_spanned! { ty.span()=> fn set_number(&mut self, number: u64) { self.#name = number as _; } }
    });

    // Naming the function makes a column that has no order an error at that column.
    let indexed = table.indexes.iter().flat_map(|index| columns(table, index));
    let checks = indexed.map(|Column { ty, .. }| {
        quote_spanned! { ty.span()=> const _: fn(&#ty, &mut Vec<u8>) = <#ty as __sdk::KeyPart>::pack_key; }
    });

    let due = table.marked("due").map(|(_, column)| &column.name);
    let timer = due.map(|_| quote! { impl __sdk::Timer for #row {} });
    let job = table.marked("cursor").map(|(_, Column { name, .. })| {
        quote! {
            impl ::reprise_module::Job for #row {
                fn progress(
                    &mut self,
                ) -> (&mut ::reprise_module::Cursor, &mut ::reprise_module::Timestamp) {
                    (&mut self.#name, &mut self.#due)
                }
            }
        }
    });

    quote! {
        impl __sdk::Row for #row {
            type Key = #key_types;

            fn declaration() -> &'static __sdk::TableDeclaration { &DECLARATION }

            fn pack_key(&self, out: &mut ::std::vec::Vec<u8>) {
                #(__sdk::KeyPart::pack_key(&self.#key_names, out);)*
            }

            #set_number
        }
        #(#checks)*
        #timer
        #job
    }
}

fn access(item: &ItemStruct, table: &Table) -> TokenStream {
    let (row, visibility) = (&item.ident, &item.vis);
    let method = syn::Ident::new_raw(&table.name, row.span());
    let (access, handle) = (format_ident!("{row}Access"), format_ident!("__{row}Table"));
    let about = format!("The table of [`{row}`] rows.");

    let indexes = (0u32..).zip(&table.indexes).skip(1).map(|(number, index)| {
        let (method, types) = (format_ident!("by_{}", index.name), type_list(table, index));
        let names: Vec<_> = columns(table, index)
            .map(|it| plain_name(&it.name))
            .collect();
        let about = format!("The index on `{}`.", names.join("`, `"));
        quote! {
            #[doc = #about]
            #visibility fn #method(&self) -> ::reprise_module::Index<#row, #types> {
                self.0.index(#number)
            }
        }
    });

    quote! {
        /// Adds this table to `Tx`.
        #visibility trait #access {
            #[doc = #about]
            fn #method(&self) -> #handle;
        }

        impl #access for ::reprise_module::Tx {
            fn #method(&self) -> #handle { #handle(self.table()) }
        }

        #[doc = #about]
        #visibility struct #handle(::reprise_module::Table<#row>);

        impl #handle { #(#indexes)* }

        impl ::std::ops::Deref for #handle {
            type Target = ::reprise_module::Table<#row>;

            fn deref(&self) -> &Self::Target { &self.0 }
        }
    }
}

fn columns<'a>(table: &'a Table, index: &'a Index) -> impl DoubleEndedIterator<Item = &'a Column> {
    (index.places.iter()).map(|&place| &table.columns[usize::from(place)])
}

/// An index's types, as `(A, (B, ()))`.
fn type_list(table: &Table, index: &Index) -> TokenStream {
    columns(table, index).rfold(
        quote! { () },
        |rest, Column { ty, .. }| quote! { (#ty, #rest) },
    )
}
