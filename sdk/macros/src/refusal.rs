//! Derives `Refusal`: each variant becomes an error whose message has its name and its values, and the enum is
//! declared for bindings.

use proc_macro2::TokenStream;
use quote::quote;
use syn::{ItemEnum, Variant};

use crate::{data, internal, plain_name};

pub(crate) fn derive(item: &ItemEnum) -> TokenStream {
    let (internal, ty, name) = (internal(), &item.ident, plain_name(&item.ident));
    let arms = item.variants.iter().map(|it| {
        let (variant, pattern, error) = (&it.ident, data::pattern(&it.fields), error(&name, it));
        quote! { #ty::#variant #pattern => #error }
    });
    let names = Vec::from_iter(item.variants.iter().map(|it| plain_name(&it.ident)));
    let types = item.variants.iter().map(|it| data::ty(&it.fields));
    quote! {
        const _: () = {
            use #internal as __types;

            impl ::std::convert::From<#ty> for __types::Error {
                fn from(refusal: #ty) -> Self {
                    match &refusal { #(#arms),* }
                }
            }
            __types::in_world! { __types::inventory::submit!(__types::Declaration::Errors(
                #name,
                &[#(#names),*],
                || ::std::vec![#(__types::Field::new(#names, #types)),*],
            )); }
        };
    }
}

fn error(family: &str, Variant { ident, fields, .. }: &Variant) -> TokenStream {
    let name = plain_name(ident);
    if fields.is_empty() {
        return quote! { __types::refusal(#family, #name, ::std::option::Option::None) };
    }
    let label = |it: &syn::Field| {
        it.ident
            .as_ref()
            .map_or_else(String::new, |it| plain_name(it) + ": ")
    };
    let format = Vec::from_iter(fields.iter().map(|it| label(it) + "{:?}")).join(", ");
    let (pack, values) = (data::pack(fields), data::bindings(fields));
    quote! {{
        let out = &mut ::std::vec::Vec::new();
        #pack
        let __shown = ::std::format!(#format, #(#values),*);
        __types::refusal(#family, #name, ::std::option::Option::Some((&__shown[..], &out[..])))
    }}
}
