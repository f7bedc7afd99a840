//! Expands `#[precomputed]`: makes a static lazy, and has it computed while the module is prepared.

use proc_macro2::TokenStream;
use quote::quote;
use syn::{Error, ItemStatic, StaticMutability};

use crate::{internal, presence};

pub(crate) fn expand(options: &TokenStream, item: &ItemStatic) -> TokenStream {
    let ItemStatic {
        attrs,
        vis,
        ident,
        ty,
        expr,
        mutability,
        ..
    } = item;
    let is_predicted = options.to_string() == "predict";
    if !(options.is_empty() || is_predicted) || !matches!(mutability, StaticMutability::None) {
        let message =
            "`#[precomputed]` has no option but `predict`, and takes a `static` that is not `mut`";
        return Error::new(ident.span(), message).into_compile_error();
    }
    let (internal, presence) = (internal(), presence(is_predicted));
    quote! {
        #(#attrs)*
        #vis static #ident: ::std::sync::LazyLock<#ty> = ::std::sync::LazyLock::new(|| #expr);
        #presence! { #internal::inventory::submit!(#internal::Declaration::Precomputed(|| {
            ::std::sync::LazyLock::force(&#ident);
        })); }
    }
}
