//! Derives `Refusal`: each variant becomes an error whose message is its name, and the enum is declared for bindings.

use proc_macro2::TokenStream;
use quote::quote;
use syn::{Error, ItemEnum};

use crate::{internal, plain_name};

pub(crate) fn derive(item: &ItemEnum) -> TokenStream {
    if let Some(variant) = item.variants.iter().find(|it| !it.fields.is_empty()) {
        return Error::new_spanned(variant, "a refusal is only a name, and holds no value")
            .into_compile_error();
    }
    let (internal, ty, name) = (internal(), &item.ident, plain_name(&item.ident));
    let variants = item.variants.iter().map(|it| &it.ident);
    let names = Vec::from_iter(variants.clone().map(plain_name));
    quote! {
        const _: () = {
            use #internal as __sdk;

            impl ::std::convert::From<#ty> for __sdk::Error {
                fn from(refusal: #ty) -> Self {
                    Self::from(match refusal { #(#ty::#variants => #names),* })
                }
            }
            __sdk::inventory::submit!(__sdk::Declaration::Errors(#name, &[#(#names),*]));
        };
    }
}
