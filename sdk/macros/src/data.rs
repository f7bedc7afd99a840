//! Derives `Data`: a struct packs as its fields in order, and an enum as a byte and then the same.

use proc_macro2::{Ident, TokenStream};
use quote::{ToTokens, format_ident, quote, quote_spanned};
use syn::spanned::Spanned;
use syn::{DataEnum, DeriveInput, Error, Fields, Member, Path, Result, parse_quote};

use crate::plain_name;

const MAX_VARIANTS: usize = 256;

/// The bodies of the trait's three functions.
struct Bodies {
    ty: TokenStream,
    pack: TokenStream,
    unpack: TokenStream,
}

/// `types` is where the items of `reprise-types` are, unless the input says otherwise.
pub(crate) fn derive(input: &DeriveInput, mut types: Path) -> Result<TokenStream> {
    for attribute in input.attrs.iter().filter(|it| it.path().is_ident("data")) {
        attribute.parse_nested_meta(|option| match option.path.is_ident("crate") {
            true => option.value()?.parse().map(|path| types = path),
            false => Err(option.error("expected `crate = path`")),
        })?;
    }

    let Bodies { ty, pack, unpack } = match &input.data {
        syn::Data::Struct(item) => for_struct(&item.fields),
        syn::Data::Enum(item) => for_enum(&input.ident, item)?,
        syn::Data::Union(_) => return Err(Error::new(input.ident.span(), "use an enum instead")),
    };

    let mut generics = input.generics.clone();
    for parameter in generics.type_params_mut() {
        parameter.bounds.push(parse_quote!(#types::Data));
    }
    let (parameters, arguments, bounds) = generics.split_for_impl();
    let (name, key_part) = (&input.ident, key_part(input));
    Ok(quote! {
        const _: () = {
            use #types as __types;

            #[automatically_derived]
            impl #parameters __types::Data for #name #arguments #bounds {
                fn ty() -> __types::Type { __types::describe_once(::std::any::type_name::<Self>(), || #ty) }

                #[inline]
                fn pack(&self, out: &mut ::std::vec::Vec<u8>) { #pack }

                #[inline]
                fn unpack(
                    reader: &mut __types::Reader<'_>,
                ) -> ::std::result::Result<Self, __types::Malformed> { #unpack }
            }

            #key_part
        };
    })
}

fn for_struct(fields: &Fields) -> Bodies {
    let (pattern, pack) = (pattern(fields), pack(fields));
    let unpack = unpack(fields);
    Bodies {
        ty: ty(fields),
        pack: quote! { let Self #pattern = self; #pack },
        unpack: quote! { ::std::result::Result::Ok(Self #unpack) },
    }
}

fn for_enum(name: &Ident, item: &DataEnum) -> Result<Bodies> {
    let (others, known): (Vec<_>, Vec<_>) = item.variants.iter().partition(|it| is_catch_all(it));
    if !(1..=MAX_VARIANTS).contains(&known.len()) {
        let message = format!("an enum needs between 1 and {MAX_VARIANTS} variants");
        return Err(Error::new(name.span(), message));
    }
    let each = |write: fn(&Fields) -> TokenStream| -> Vec<_> {
        known.iter().map(|it| write(&it.fields)).collect()
    };
    let (types, patterns, packs, unpacks) = (each(ty), each(pattern), each(pack), each(unpack));
    let variants: Vec<_> = known.iter().map(|it| &it.ident).collect();
    let names = variants.iter().map(|it| plain_name(it));
    let tags: Vec<_> = (0..=u8::MAX).take(variants.len()).collect();
    let other = others.first().map(|it| &it.ident);
    let pack_other = other.map(|it| quote! { Self::#it(number) => out.push(*number), });
    let unpack_other = other.map_or_else(
        || quote! { _ => ::std::result::Result::Err(__types::Malformed("an enum has no such variant")), },
        |it| quote! { number => ::std::result::Result::Ok(Self::#it(number)), },
    );

    Ok(Bodies {
        ty: quote! { __types::Type::Enum(::std::vec![#(__types::Field::new(#names, #types)),*]) },
        pack: quote! {
            match self { #(Self::#variants #patterns => { out.push(#tags); #packs })* #pack_other }
        },
        unpack: quote! {
            match reader.byte()? {
                #(#tags => ::std::result::Result::Ok(Self::#variants #unpacks),)*
                #unpack_other
            }
        },
    })
}

/// Bindings mark with `#[data(other)]` the variant that holds the number of any which they do not know.
fn is_catch_all(variant: &syn::Variant) -> bool {
    let mut options = variant.attrs.iter().filter(|it| it.path().is_ident("data"));
    options.any(|it| it.parse_args::<Ident>().is_ok_and(|word| word == "other"))
}

/// Implements `KeyPart` for the types whose packed form has an order.
fn key_part(input: &DeriveInput) -> Option<TokenStream> {
    let (bound, body) = match &input.data {
        _ if !input.generics.params.is_empty() => return None,
        syn::Data::Enum(item)
            if item
                .variants
                .iter()
                .all(|it| it.fields.is_empty() || is_catch_all(it)) =>
        {
            (None, quote! { __types::Data::pack(self, out) })
        }
        syn::Data::Struct(item) => {
            // The idle lifetime lets the bound be false without that being an error.
            let inner = wrapped(&item.fields)?;
            let bound = quote! { where for<'idle> #inner: __types::KeyPart };
            (
                Some(bound),
                quote! { __types::KeyPart::pack_key(&self.0, out) },
            )
        }
        _ => return None,
    };
    let name = &input.ident;
    Some(quote! {
        #[automatically_derived]
        impl __types::KeyPart for #name #bound {
            fn pack_key(&self, out: &mut ::std::vec::Vec<u8>) { #body }
        }
    })
}

/// The type of a lone unnamed field, which stands for the whole.
fn wrapped(fields: &Fields) -> Option<&syn::Type> {
    match fields {
        Fields::Unnamed(fields) if fields.unnamed.len() == 1 => Some(&fields.unnamed[0].ty),
        _ => None,
    }
}

/// `Data` as a field's type implements it. If it does not, the error points at the field.
fn as_data(ty: &syn::Type) -> TokenStream {
    quote_spanned! { ty.span()=> <#ty as __types::Data> }
}

pub(crate) fn ty(fields: &Fields) -> TokenStream {
    if let Some(inner) = wrapped(fields).map(as_data) {
        return quote! { #inner::ty() };
    }
    let names = fields.members().map(|member| match member {
        Member::Named(name) => plain_name(&name),
        Member::Unnamed(place) => place.to_token_stream().to_string(),
    });
    let types = fields.iter().map(|field| as_data(&field.ty));
    quote! { __types::Type::Struct(::std::vec![#(__types::Field::new(#names, #types::ty())),*]) }
}

pub(crate) fn bindings(fields: &Fields) -> impl Iterator<Item = Ident> {
    (0..fields.len()).map(|place| format_ident!("field_{place}"))
}

/// Braces serve for every shape of struct or variant: `Pair { 0: field_0, 1: field_1 }`.
pub(crate) fn pattern(fields: &Fields) -> TokenStream {
    let (members, bindings) = (fields.members(), bindings(fields));
    quote! { { #(#members: #bindings),* } }
}

pub(crate) fn pack(fields: &Fields) -> TokenStream {
    let (types, bindings) = (fields.iter().map(|it| as_data(&it.ty)), bindings(fields));
    quote! { #(#types::pack(#bindings, out);)* }
}

fn unpack(fields: &Fields) -> TokenStream {
    let (members, types) = (fields.members(), fields.iter().map(|it| as_data(&it.ty)));
    quote! { { #(#members: #types::unpack(reader)?),* } }
}
