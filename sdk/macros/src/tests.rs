//! Each mistake that the attributes can see gets an error that says what to do.

use proc_macro2::TokenStream;
use quote::quote;

use crate::table::Kind;
use crate::{migration, reducer, table};

/// Expands an item by its first attribute, and checks the error that results.
#[track_caller]
fn refuses(item: TokenStream, message: &str) {
    let options = |attributes: &mut Vec<syn::Attribute>| match attributes.remove(0).meta {
        syn::Meta::List(list) => list.tokens,
        _ => TokenStream::new(),
    };
    let expansion = match syn::parse2(item).unwrap() {
        syn::Item::Fn(mut function) if function.attrs[0].path().is_ident("migration") => {
            migration::expand(options(&mut function.attrs), function)
        }
        syn::Item::Fn(mut function) => reducer::expand(options(&mut function.attrs), function),
        syn::Item::Struct(mut item) => {
            let is_event = item.attrs[0].path().is_ident("event");
            let kind = if is_event { Kind::Events } else { Kind::Rows };
            table::expand(kind, options(&mut item.attrs), item)
        }
        _ => unreachable!("the attributes go on functions and structs"),
    };
    let expansion = expansion.to_string();
    let error = expansion
        .split_once("compile_error")
        .map(|(_, error)| error);
    assert!(error.is_some_and(|it| it.contains(message)), "{expansion}");
}

#[test]
fn a_misshapen_table_is_explained() {
    refuses(
        quote! { #[table] struct A { id: u8 } },
        "mark a field `#[key]`",
    );
    refuses(quote! { #[table] struct A(u8); }, "named fields");
    refuses(
        quote! { #[table] struct Crate { #[key] id: u8 } },
        "cannot be called `crate`",
    );
    refuses(
        quote! { #[event] struct A { #[index] id: u8 } },
        "events are not kept",
    );
    refuses(
        quote! { #[table] struct A { #[key] #[auto] id: u8, #[auto] serial: u8 } },
        "only one field can be `#[auto]`",
    );
    refuses(
        quote! { #[table] struct A { #[key] id: u8, #[every] every: Duration } },
        "mark a timestamp `#[due]`",
    );
}

#[test]
fn a_bad_table_option_is_explained() {
    for (options, message) in [
        (quote! { publik }, "expected `public`"),
        (quote! { public, visible = "true" }, "only once"),
        (quote! { index(id) }, "name the index, then its columns"),
        (quote! { unique(pair(id, other)) }, "no such field"),
    ] {
        refuses(
            quote! { #[table(#options)] struct A { #[key] id: u8 } },
            message,
        );
    }
}

#[test]
fn a_misshapen_reducer_is_explained() {
    refuses(quote! { #[reducer] fn a(id: u8) {} }, "`&mut Tx` first");
    refuses(
        quote! { #[reducer] fn a(tx: &mut Tx, name: &str) {} },
        "by value",
    );
    refuses(
        quote! { #[reducer] fn a(tx: &mut Tx, _: u8) {} },
        "plain name",
    );
    refuses(
        quote! { #[reducer] async fn a(tx: &mut Tx) {} },
        "neither async",
    );
    refuses(
        quote! { #[reducer(timer)] fn a(tx: &mut Tx) {} },
        "timer's row",
    );
    refuses(
        quote! { #[reducer(init)] fn a(tx: &mut Tx, id: u8) {} },
        "only `&mut Tx`",
    );
    refuses(
        quote! { #[reducer(owner, init)] fn a(tx: &mut Tx) {} },
        "only one trigger",
    );
}

#[test]
fn a_migration_consumes_only_the_columns_that_it_declares() {
    let expand = |options| {
        let function = syn::parse_quote! {
            fn convert(old: Old) -> Result<New> {
                if old.tin > 9 { bail!("a cheat"); }
                let gold = if old.gold > 9 { 9 } else { old.gold };
                Ok(New { coins: gold, count: old.items.len() })
            }
        };
        crate::migration::expand(options, function).to_string()
    };

    assert!(expand(quote! {}).contains("reads : & []"));
    assert!(expand(quote! { consumes(gold) }).contains(r#"reads : & ["gold"]"#));
}

#[test]
fn a_migration_cannot_consume_a_column_that_it_never_names() {
    refuses(
        quote! { #[migration(consumes(tin))] fn f(old: Old) -> New { New { id: old.id } } },
        "reads no such column",
    );
}

#[test]
fn only_what_clients_call_can_be_predicted() {
    refuses(
        quote! { #[reducer(connect, predict)] fn arrive(tx: &mut Tx) {} },
        "only a reducer that clients call",
    );
}
