//! Expands `#[reducer]`: leaves the function as it is, and registers a way to call it.

use proc_macro2::TokenStream;
use quote::{format_ident, quote, quote_spanned};
use syn::parse::Parser;
use syn::spanned::Spanned;
use syn::{Error, Expr, FnArg, ItemFn, Pat, Result, ReturnType, Signature, Type, parse_quote};

use crate::{internal, plain_name};

/// Each option, with the `Trigger` that it stands for.
const TRIGGERS: [(&str, &str); 11] = [
    ("owner", "Owner"),
    ("timer", "Timer"),
    ("background", "Background"),
    ("init", "Init"),
    ("upgrade", "Upgrade"),
    ("connect", "Connect"),
    ("disconnect", "Disconnect"),
    ("invariant", "Invariant"),
    ("message", "Message"),
    ("outcome", "Outcome"),
    ("webhook", "Webhook"),
];

#[derive(Default)]
struct Options {
    trigger: Option<&'static str>,
    budget_us: Option<Expr>,
    is_predicted: bool,
}

struct Parameter<'a> {
    name: String,
    ty: &'a Type,
}

pub(crate) fn expand(options: TokenStream, function: ItemFn) -> TokenStream {
    let declaration = declare(options, &function.sig).unwrap_or_else(Error::into_compile_error);
    quote! { #function #declaration }
}

fn declare(options: TokenStream, signature: &Signature) -> Result<TokenStream> {
    let Options {
        trigger,
        budget_us,
        is_predicted,
    } = parse_options(options)?;
    let trigger = trigger.unwrap_or("Anyone");
    let parameters = parameters(signature)?;

    let timers = match (trigger, &parameters[..]) {
        ("Timer" | "Background", [Parameter { ty, .. }]) => {
            quote_spanned! { ty.span()=> Some(__sdk::TableDeclaration::of_timer::<#ty>) }
        }
        ("Anyone" | "Owner", _) | ("Message" | "Webhook", [_]) | ("Outcome", [_, _]) => {
            quote! { None }
        }
        ("Message", _) => return Err(misshapen(signature, "`&mut Tx` and the message")),
        ("Outcome", _) => {
            return Err(misshapen(
                signature,
                "`&mut Tx`, the value that was sent and an `Outcome`",
            ));
        }
        ("Webhook", _) => return Err(misshapen(signature, "`&mut Tx` and a `Payload`")),
        ("Timer" | "Background", _) => {
            return Err(misshapen(signature, "`&mut Tx` and the timer's row"));
        }
        ("Connect", [_]) | (_, []) => quote! { None },
        _ => return Err(misshapen(signature, "only `&mut Tx`")),
    };

    let returns = match &signature.output {
        ReturnType::Default => parse_quote!(()),
        ReturnType::Type(_, ty) => ty.clone(),
    };
    let returns = quote_spanned! { returns.span()=> <#returns as __sdk::Returns> };
    let fields = parameters.iter().map(|Parameter { name, ty }| {
        quote_spanned! { ty.span()=> __sdk::Field::new(#name, <#ty as __sdk::Data>::ty()) }
    });
    let types = parameters.iter().map(|parameter| parameter.ty);
    let budget_us = budget_us.map_or(quote! { None }, |budget| quote! { Some(#budget) });
    let (function, name) = (&signature.ident, plain_name(&signature.ident));
    let presence = crate::presence(is_predicted);
    let (internal, trigger) = (internal(), format_ident!("{trigger}"));

    Ok(quote! {
        const _: () = {
            use #internal as __sdk;

            static DECLARATION: __sdk::ReducerDeclaration = __sdk::ReducerDeclaration {
                name: #name,
                trigger: __sdk::Trigger::#trigger,
                signature: || (::std::vec![#(#fields),*], <#returns::Value as __sdk::Data>::ty()),
                budget_us: #budget_us,
                timers: #timers,
                reads: &[],
                run: |__tx, __arguments| {
                    #returns::packed(#function(__tx, #(__sdk::unpack::<#types>(__arguments)),*))
                },
            };
            #presence! { __sdk::inventory::submit!(__sdk::Declaration::Reducer(&DECLARATION)); }
        };
    })
}

fn parse_options(tokens: TokenStream) -> Result<Options> {
    let mut options = Options::default();
    let parser = syn::meta::parser(|option| {
        if option.path.is_ident("budget_us") {
            options.budget_us = Some(option.value()?.parse()?);
            return Ok(());
        }
        if option.path.is_ident("predict") {
            options.is_predicted = true;
            return Ok(());
        }
        let Some((_, trigger)) = TRIGGERS.iter().find(|(word, _)| option.path.is_ident(word))
        else {
            let words = TRIGGERS.map(|(word, _)| word).join("`, `");
            return Err(option.error(format!("expected `{words}`, `predict` or `budget_us = ..`")));
        };
        match options.trigger.replace(trigger) {
            None => Ok(()),
            Some(_) => Err(option.error("a reducer has only one trigger")),
        }
    });
    parser.parse2(tokens.clone())?;
    if options.is_predicted && options.trigger.is_some_and(|it| it != "Owner") {
        let message = "only a reducer that clients call can be predicted";
        return Err(Error::new_spanned(tokens, message));
    }
    Ok(options)
}

/// The parameters that follow the transaction.
fn parameters(signature: &Signature) -> Result<Vec<Parameter<'_>>> {
    if signature.asyncness.is_some() || !signature.generics.params.is_empty() {
        let message = "a reducer can be neither async nor generic";
        return Err(Error::new(signature.ident.span(), message));
    }
    match signature.inputs.first() {
        Some(FnArg::Typed(first)) if matches!(*first.ty, Type::Reference(_)) => {}
        _ => return Err(misshapen(signature, "`&mut Tx` first")),
    }
    signature.inputs.iter().skip(1).map(parameter).collect()
}

fn parameter(input: &FnArg) -> Result<Parameter<'_>> {
    let problem = match input {
        FnArg::Typed(input) => match (&*input.pat, &*input.ty) {
            (_, Type::Reference(_)) => "take arguments by value: `String`, say, and not `&str`",
            (Pat::Ident(binding), ty) => {
                let name = plain_name(&binding.ident);
                return Ok(Parameter { name, ty });
            }
            _ => "callers pass arguments by name, so this one needs a plain name",
        },
        FnArg::Receiver(_) => "a reducer is not a method",
    };
    Err(Error::new_spanned(input, problem))
}

fn misshapen(signature: &Signature, expected: &str) -> Error {
    let message = format!("this reducer must take {expected}");
    Error::new(signature.paren_token.span.join(), message)
}
