//! Which fields of its old row a migration function uses to make the new one.
//!
//! Such a column may be dropped without `--destroy`, so a use that is not plain to see does not count. The
//! statements are read from the last to the first, keeping the variables that the result depends on.

use std::collections::BTreeSet;

use proc_macro2::{TokenStream, TokenTree};
use quote::ToTokens;
use syn::{Block, Expr, Member, Pat, Stmt};

use crate::plain_name;

/// The fields of the parameter `row` whose values go into the result of `body`.
pub(crate) fn fields_read(row: &Pat, body: &Block) -> BTreeSet<String> {
    let mut uses = Uses::default();
    if let Pat::Ident(row) = row {
        uses.row = Some(plain_name(&row.ident));
    }
    uses.block(body);
    uses.destructuring(row);
    uses.fields
}

/// What the statements that have been read so far need from those before them.
#[derive(Default)]
struct Uses {
    /// The parameter's name, unless the signature takes it apart.
    row: Option<String>,
    variables: BTreeSet<String>,
    fields: BTreeSet<String>,
}

impl Uses {
    fn block(&mut self, block: &Block) {
        for (place, statement) in block.stmts.iter().rev().enumerate() {
            match statement {
                Stmt::Local(local) => {
                    if let Some(init) = &local.init {
                        self.binding(&local.pat, &init.expr);
                    }
                }
                Stmt::Expr(result, None) if place == 0 => {
                    self.gather(result.to_token_stream());
                }
                Stmt::Expr(effect, _) => self.effect(effect),
                // A macro that is a statement checks or logs a value, and does not keep it.
                Stmt::Macro(_) | Stmt::Item(_) => {}
            }
        }
    }

    fn binding(&mut self, pattern: &Pat, value: &Expr) {
        let is_row =
            matches!(value, Expr::Path(it) if it.path.get_ident().map(plain_name) == self.row);
        match (pattern, value) {
            (Pat::Type(typed), _) => self.binding(&typed.pat, value),
            (Pat::Struct(_), _) if is_row && self.row.is_some() => self.destructuring(pattern),
            (Pat::Tuple(names), Expr::Tuple(values)) if names.elems.len() == values.elems.len() => {
                let pairs = names.elems.iter().zip(&values.elems);
                let needed = Vec::from_iter(pairs.filter(|(name, _)| self.take(name)));
                for (_, value) in needed {
                    self.gather(value.to_token_stream());
                }
            }
            _ if self.take(pattern) => self.gather(value.to_token_stream()),
            _ => {}
        }
    }

    fn destructuring(&mut self, pattern: &Pat) {
        let Pat::Struct(pattern) = pattern else {
            return;
        };
        for field in &pattern.fields {
            if let Member::Named(name) = &field.member
                && self.take(&field.pat)
            {
                self.fields.insert(plain_name(name));
            }
        }
    }

    /// Whether a pattern binds a variable that is needed. An earlier variable of that name is another one.
    fn take(&mut self, pattern: &Pat) -> bool {
        let mut bound = Self::default();
        bound.gather(pattern.to_token_stream());
        let before = self.variables.len();
        self.variables.retain(|it| !bound.variables.contains(it));
        self.variables.len() < before
    }

    /// A statement counts only if it returns, or may change a variable that is needed.
    fn effect(&mut self, effect: &Expr) {
        let mut own = Self {
            row: self.row.clone(),
            ..Self::default()
        };
        own.gather(match effect {
            Expr::Assign(it) => it.left.to_token_stream(),
            Expr::Binary(it) => it.left.to_token_stream(),
            other => other.to_token_stream(),
        });
        if matches!(effect, Expr::Return(_)) || !own.variables.is_disjoint(&self.variables) {
            self.gather(effect.to_token_stream());
        }
    }

    /// Notes the variables and the row's fields in an expression. The name of a field that is being set, or
    /// of another value's field, is neither.
    fn gather(&mut self, code: TokenStream) {
        let tokens = Vec::from_iter(code);
        let is = |place: usize, sign| matches!(tokens.get(place), Some(TokenTree::Punct(it)) if it.as_char() == sign);
        for (place, token) in tokens.iter().enumerate() {
            let is_member = is(place.wrapping_sub(1), '.') && !is(place.wrapping_sub(2), '.');
            let name = match token {
                TokenTree::Group(group) => {
                    self.gather(group.stream());
                    continue;
                }
                TokenTree::Ident(name) if !is_member && !is(place + 1, ':') => plain_name(name),
                _ => continue,
            };
            if Some(&name) != self.row.as_ref() {
                self.variables.insert(name);
            } else if let Some(TokenTree::Ident(field)) = tokens.get(place + 2)
                && is(place + 1, '.')
            {
                self.fields.insert(plain_name(field));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use syn::{FnArg, ItemFn};

    use super::*;

    fn reads_tin(parameter: &str, body: &str) -> bool {
        let function = format!("fn f({parameter}: Old) -> New {{ {body} }}");
        let function: ItemFn = syn::parse_str(&function).unwrap();
        let FnArg::Typed(row) = &function.sig.inputs[0] else {
            panic!("it has no receiver");
        };
        fields_read(&row.pat, &function.block).contains("tin")
    }

    #[test]
    fn a_field_is_read_if_it_goes_into_the_new_row() {
        for body in [
            "New { total: old.gold + old.r#tin }",
            "Ok(New { total: match old.tin { 0 => 1, _ => 2 } })",
            "let total: u64 = old.tin.into(); New { total }",
            "let (id, total) = (old.id, old.tin); New { id, total }",
            "let Old { tin: ore, .. } = old; let ore = ore * 2; New { ore }",
            "let mut new = New::default(); new.total += old.tin; new",
            "let mut total = 0; for it in old.tin { total += it; } return New { total };",
            "New { total: 1, ..convert(old.tin) }",
        ] {
            assert!(reads_tin("old", body), "{body}");
        }
        assert!(reads_tin("Old { id, tin }", "New { id, total: tin }"));
    }

    #[test]
    fn a_field_is_not_read_if_it_is_only_named_or_checked() {
        for body in [
            "New { metals: Metals { tin: 0 } }",
            "New { total: old.bank.tin + price.tin + tin() }",
            "let tin = 0; New { total: tin }",
            "let _ = old.tin; _ = old.tin; drop(old.tin); New { id: old.id }",
            "let total = old.tin; New { total: 0 }",
            "let (id, total) = (old.id, old.tin); New { id }",
            "let Old { id, tin } = old; New { id }",
            "let Old { id, tin } = old; let tin = 0; New { id, total: tin }",
            "ensure!(old.tin < 100, \"too much\"); Ok(New { id: old.id })",
            "if old.tin > 100 { return Err(too_much()); } Ok(New { id: old.id })",
            "convert(old)",
        ] {
            assert!(!reads_tin("old", body), "{body}");
        }
        assert!(!reads_tin(
            "Old { id, tin }",
            "New { id, metals: Metals { tin: 0 } }"
        ));
    }
}
