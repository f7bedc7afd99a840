//! Expands `#[migration]`: leaves the function as it is, and registers it as a reducer of a kind
//! that only an upgrade runs.

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, quote, quote_spanned};
use syn::parse::Parser;
use syn::spanned::Spanned;
use syn::{Error, FnArg, Ident, ItemFn, Result, ReturnType};

use crate::{internal, plain_name};

pub(crate) fn expand(options: TokenStream, function: ItemFn) -> TokenStream {
    let declaration = declare(options, &function).unwrap_or_else(Error::into_compile_error);
    quote! { #function #declaration }
}

fn declare(options: TokenStream, item: &ItemFn) -> Result<TokenStream> {
    let signature = &item.sig;
    let consumed = consumed_columns(options, item)?;
    let inputs: Vec<_> = signature.inputs.iter().collect();
    let ([FnArg::Typed(old)], ReturnType::Type(_, new)) = (&inputs[..], &signature.output) else {
        let message = "a migration takes a table's old row, and returns its new one";
        return Err(Error::new(signature.ident.span(), message));
    };
    let reads = consumed.iter().map(plain_name);
    let (old, function, name) = (&old.ty, &signature.ident, plain_name(&signature.ident));
    let (internal, new) = (
        internal(),
        quote_spanned! { new.span()=> <#new as __sdk::Migrated> },
    );

    Ok(quote! {
        const _: () = {
            use #internal as __sdk;

            static DECLARATION: __sdk::ReducerDeclaration = __sdk::ReducerDeclaration {
                name: #name,
                trigger: __sdk::Trigger::Migration,
                signature: #new::signature::<#old>,
                budget_us: None,
                timers: None,
                reads: &[#(#reads),*],
                run: |_, __row| __sdk::Returns::packed(#new::into_row(#function(__sdk::unpack(__row)))),
            };
            __sdk::in_world! { __sdk::inventory::submit!(__sdk::Declaration::Reducer(&DECLARATION)); }
        };
    })
}

/// Reads `consumes(gold, silver)`. Only the author can say that a value lives on in the new row, but it
/// cannot if the function never names it.
fn consumed_columns(options: TokenStream, item: &ItemFn) -> Result<Vec<Ident>> {
    let (inputs, body) = (&item.sig.inputs, item.block.to_token_stream());
    let mut columns = Vec::new();
    let parser = syn::meta::parser(|option| {
        if !option.path.is_ident("consumes") {
            return Err(option.error("a migration's only option is `consumes(column, ..)`"));
        }
        option.parse_nested_meta(|column| {
            let name = column.path.require_ident()?;
            if !mentions(quote! { #inputs #body }, &plain_name(name)) {
                return Err(column.error("the function reads no such column"));
            }
            columns.push(name.clone());
            Ok(())
        })
    });
    parser.parse2(options)?;
    Ok(columns)
}

fn mentions(code: TokenStream, name: &str) -> bool {
    code.into_iter().any(|token| match token {
        TokenTree::Group(group) => mentions(group.stream(), name),
        TokenTree::Ident(word) => plain_name(&word) == name,
        TokenTree::Punct(_) | TokenTree::Literal(_) => false,
    })
}
