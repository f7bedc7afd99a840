//! Expands `#[migration]`: leaves the function as it is, and registers it as a reducer of a kind
//! that only an upgrade runs.

use std::collections::BTreeSet;

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, quote, quote_spanned};
use syn::spanned::Spanned;
use syn::{Error, FnArg, ItemFn, Result, ReturnType};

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
    let (old, function, name) = (&old.ty, &signature.ident, plain_name(&signature.ident));
    let (internal, new) = (
        internal(),
        quote_spanned! { new.span()=> <#new as __sdk::Migrated> },
    );

    let mut mentions = BTreeSet::new();
    gather_names(signature.inputs.to_token_stream(), &mut mentions);
    gather_names(item.block.to_token_stream(), &mut mentions);

    Ok(quote! {
        const _: () = {
            use #internal as __sdk;

            static DECLARATION: __sdk::ReducerDeclaration = __sdk::ReducerDeclaration {
                name: #name,
                trigger: __sdk::Trigger::Migration,
                signature: #new::signature::<#old>,
                budget_us: None,
                timers: None,
                mentions: &[#(#mentions),*],
                run: |_, __row| __sdk::Returns::packed(#new::into_row(#function(__sdk::unpack(__row)))),
            };
            __sdk::inventory::submit!(__sdk::Declaration::Reducer(&DECLARATION));
        };
    })
}

/// Gathers the names in some code, but for the fields that a pattern throws away, as in `gold: _`. A column
/// whose name is not among them is not known to be read, so dropping it needs `--destroy`.
fn gather_names(code: TokenStream, names: &mut BTreeSet<String>) {
    let tokens = Vec::from_iter(code);
    for (place, token) in tokens.iter().enumerate() {
        match (token, &tokens[place + 1..]) {
            (TokenTree::Group(group), _) => gather_names(group.stream(), names),
            (_, [TokenTree::Punct(colon), TokenTree::Ident(binding), ..])
                if colon.as_char() == ':' && binding.to_string().starts_with('_') => {}
            (TokenTree::Ident(name), _) => _ = names.insert(plain_name(name)),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_field_is_mentioned_if_it_is_read_or_bound_and_not_if_it_is_thrown_away() {
        let mut names = BTreeSet::new();
        let code =
            quote! { let Old { gold, tin: t, iron: _, lead: _lead, .. } = old; f(old.r#type) };

        gather_names(code, &mut names);

        let mentioned = ["gold", "tin", "type", "iron", "lead"].map(|it| names.contains(it));
        assert_eq!(mentioned, [true, true, true, false, false]);
    }
}
