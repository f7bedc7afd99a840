//! Expands `#[migration]`: leaves the function as it is, and registers it as a reducer of a kind
//! that only an upgrade runs.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::spanned::Spanned;
use syn::{Error, FnArg, ItemFn, Result, ReturnType};

use crate::reads::fields_read;
use crate::{internal, plain_name};

pub(crate) fn expand(options: TokenStream, function: ItemFn) -> TokenStream {
    let declaration = declare(&options, &function).unwrap_or_else(Error::into_compile_error);
    quote! { #function #declaration }
}

fn declare(options: &TokenStream, item: &ItemFn) -> Result<TokenStream> {
    let signature = &item.sig;
    if !options.is_empty() {
        return Err(Error::new_spanned(options, "a migration has no options"));
    }
    let inputs: Vec<_> = signature.inputs.iter().collect();
    let ([FnArg::Typed(old)], ReturnType::Type(_, new)) = (&inputs[..], &signature.output) else {
        let message = "a migration takes a table's old row, and returns its new one";
        return Err(Error::new(signature.ident.span(), message));
    };
    let reads = fields_read(&old.pat, &item.block);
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
            __sdk::inventory::submit!(__sdk::Declaration::Reducer(&DECLARATION));
        };
    })
}
