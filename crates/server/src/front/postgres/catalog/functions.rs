//! The functions, operators and casts that tools use on the catalog.

use reprise_types::Type;
use reprise_types::pattern::Pattern;

use super::expression::{Expression, evaluate_all};
use super::tables::{OWNER, quoted};
use super::value::{Value, common, item_of, join, list_of};
use super::{Context, Result, refusal};

const MAX_REGEX_BYTES: usize = 16 << 10;

/// Its least number of arguments, its type, and what it does.
type Function = (usize, Type, fn(&[Value], &mut Context) -> Result<Value>);

/// An operator is named by its symbol, and a cast as in `::text`.
pub(super) fn call(name: &str, arguments: Vec<Expression>) -> Result<Expression> {
    let ty = common(arguments.iter().map(|it| &it.ty));
    let found = general(name, ty)
        .or_else(|| cast(name))
        .or_else(|| about_session(name))
        .or_else(|| about_objects(name));
    let (_, ty, apply) = found.filter(|it| it.0 <= arguments.len()).ok_or_else(|| {
        refusal(format!(
            "the catalog has no function or operator `{name:.64}` that takes those arguments"
        ))
    })?;
    let takes_null = matches!(name, "coalesce" | "nullif" | "format_type");
    Ok(Expression::new(ty, move |context| {
        let values = evaluate_all(&arguments, context)?;
        match takes_null || !values.contains(&Value::Null) {
            true => apply(&values, context),
            false => Ok(Value::Null),
        }
    }))
}

/// `ty` is that of the arguments.
fn general(name: &str, ty: Type) -> Option<Function> {
    Some(match name {
        "+" => (2, Type::I64, |it, _| arithmetic(it, i64::checked_add)),
        "-" => (2, Type::I64, |it, _| arithmetic(it, i64::checked_sub)),
        "*" => (2, Type::I64, |it, _| arithmetic(it, i64::checked_mul)),
        "/" => (2, Type::I64, |it, _| arithmetic(it, i64::checked_div)),
        "&" => (2, Type::I64, |it, _| {
            arithmetic(it, |left, right| Some(left & right))
        }),
        "||" if matches!(ty, Type::List(_)) => (2, ty, |it, _| {
            Ok(Value::Array(
                [it[0].items()?, it[1].items()?].concat().into(),
            ))
        }),
        "||" => (2, Type::String, |it, _| Ok(join(it, "").into())),
        "~" => (2, Type::Bool, matches_regex),
        "~~" => (2, Type::Bool, |it, _| {
            Ok(Pattern::parse(&it[1].text())
                .map_err(refusal)?
                .matches(it[0].text().as_bytes())
                .into())
        }),
        "like_escape" => (2, Type::String, like_escape),
        "[]" => (2, item_of(&ty), |it, _| {
            let place = it[1].integer()?.wrapping_sub(it[0].origin());
            Ok(it[0].items()?.get(place as usize).cloned().into())
        }),
        "coalesce" => (1, ty, |it, _| {
            Ok(it.iter().find(|it| **it != Value::Null).cloned().into())
        }),
        "nullif" => (2, ty, |it, _| {
            Ok(it[0]
                .compare(&it[1])?
                .is_none_or(|it| it.is_ne())
                .then(|| it[0].clone())
                .into())
        }),
        "lower" => (1, Type::String, |it, _| {
            Ok(it[0].text().to_lowercase().into())
        }),
        "upper" => (1, Type::String, |it, _| {
            Ok(it[0].text().to_uppercase().into())
        }),
        "quote_ident" => (1, Type::String, |it, _| Ok(quoted(&it[0].text()).into())),
        "btrim" => (1, Type::String, |it, context| {
            let unwanted = it.get(1).map_or(" ".into(), Value::text);
            context.spend(it[0].weight() * unwanted.len())?;
            Ok(it[0]
                .text()
                .trim_matches(|letter| unwanted.contains(letter))
                .into())
        }),
        "replace" => (3, Type::String, |it, context| {
            context.spend(it[0].text().len() * it[2].weight())?;
            Ok(it[0].text().replace(&*it[1].text(), &it[2].text()).into())
        }),
        "array_to_string" => (2, Type::String, |it, context| {
            context.spend(it[0].items()?.len() * it[1].weight())?;
            Ok(join(&it[0].items()?, &it[1].text()).into())
        }),
        "array_length" => (2, Type::I64, |it, _| Ok(length(&it[0])?.into())),
        "array_upper" => (2, Type::I64, |it, _| {
            Ok(length(&it[0])?
                .map(|length| length + it[0].origin() - 1)
                .into())
        }),
        _ => return None,
    })
}

/// Rewrites a pattern that has an escape character of its own, so that it uses backslashes.
fn like_escape(arguments: &[Value], context: &mut Context) -> Result<Value> {
    context.spend(2 * arguments[0].weight())?;
    let pattern = arguments[0].text().replace('\\', "\\\\");
    Ok(match &*arguments[1].text() {
        "\\" => arguments[0].clone(),
        "" => pattern.into(),
        escape => (pattern.split(&escape.repeat(2)))
            .map(|piece| piece.replace(escape, "\\"))
            .collect::<Vec<_>>()
            .join(&format!("\\{escape}"))
            .into(),
    })
}

fn cast(name: &str) -> Option<Function> {
    Some(match name.strip_prefix("::")? {
        "text" | "name" | "varchar" | "character varying" | "\"char\"" | "regproc" => {
            (1, Type::String, |it, _| Ok(Value::Text(it[0].text())))
        }
        "oid" | "smallint" | "int" | "integer" | "bigint" | "int2" | "int4" | "int8" => {
            (1, Type::I64, |it, _| it[0].integer().map(Value::from))
        }
        "bool" | "boolean" => (1, Type::Bool, |it, _| it[0].truth().map(Value::from)),
        "oid[]" | "int2[]" | "int4[]" | "smallint[]" => {
            (1, list_of(Type::I64), |it, _| Ok(it[0].clone()))
        }
        "text[]" | "name[]" => (1, list_of(Type::String), |it, _| Ok(it[0].clone())),
        "regclass" => (1, Type::String, |it, context| {
            existing(context, ["pg_class", "relname"], &it[0])
        }),
        "regtype" => (1, Type::String, |it, context| {
            existing(context, ["pg_type", "typname"], &it[0])
        }),
        "regnamespace" => (1, Type::String, |it, context| {
            existing(context, ["pg_namespace", "nspname"], &it[0])
        }),
        _ => return None,
    })
}

fn about_session(name: &str) -> Option<Function> {
    Some(match name {
        "version" => (0, Type::String, |_, _| {
            Ok("PostgreSQL 15.0 (Reprise)".into())
        }),
        "current_schema" => (0, Type::String, |_, _| Ok("public".into())),
        "current_schemas" => (1, list_of(Type::String), |it, _| {
            let implicit = usize::from(it[0].truth()? == Some(true));
            Ok(Value::Array(
                ["pg_catalog", "public"].map(Value::from)[1 - implicit..].into(),
            ))
        }),
        "current_database" | "current_catalog" => (0, Type::String, |_, context| {
            Ok(context.catalog.world.as_str().into())
        }),
        "current_user" | "session_user" | "user" | "pg_get_userbyid" => {
            (0, Type::String, |_, _| Ok(OWNER.into()))
        }
        "current_setting" => (1, Type::String, |it, context| {
            look_up(
                context,
                ["pg_settings", "name", "setting"],
                &it[0].text().to_lowercase().into(),
            )
        }),
        _ => return None,
    })
}

fn about_objects(name: &str) -> Option<Function> {
    Some(match name {
        "pg_encoding_to_char" => (1, Type::String, |_, _| Ok("UTF8".into())),
        "format_type" => (1, Type::String, |it, context| {
            look_up(context, ["pg_type", "oid", "typsqlname"], &it[0])
        }),
        "to_regclass" => (1, Type::String, |it, context| {
            named(context, ["pg_class", "relname"], &it[0])
        }),
        "to_regtype" => (1, Type::String, |it, context| {
            named(context, ["pg_type", "typname"], &it[0])
        }),
        "pg_get_constraintdef" => (1, Type::String, |it, context| {
            look_up(context, ["pg_constraint", "oid", "consrc"], &it[0])
        }),
        "pg_get_indexdef" => (1, Type::String, |it, context| {
            let column = it.get(1).map_or(Ok(0), Value::integer)?;
            Ok(context
                .catalog
                .index_definition(it[0].integer()?, column as usize)
                .into())
        }),
        "col_description" => (2, Type::String, |it, context| {
            Ok(context
                .catalog
                .column_comment(it[0].integer()?, it[1].integer()? as usize)
                .into())
        }),
        "pg_table_is_visible"
        | "pg_type_is_visible"
        | "pg_collation_is_visible"
        | "pg_function_is_visible" => (1, Type::Bool, |_, _| Ok(true.into())),
        "pg_relation_is_publishable" | "pg_is_in_recovery" => {
            (0, Type::Bool, |_, _| Ok(false.into()))
        }
        // A world has none of the things that these tell of.
        "pg_get_expr"
        | "pg_get_serial_sequence"
        | "pg_get_statisticsobjdef_columns"
        | "pg_get_viewdef"
        | "obj_description"
        | "pg_get_function_result"
        | "pg_get_function_arguments"
        | "pg_table_size"
        | "pg_size_pretty" => (1, Type::String, |_, _| Ok(Value::Null)),
        // Tools mention it in branches that only such things would reach.
        "json_build_object" => (0, Type::String, |_, _| {
            Err(super::unsupported("json_build_object"))
        }),
        _ => return None,
    })
}

fn arithmetic(values: &[Value], apply: fn(i64, i64) -> Option<i64>) -> Result<Value> {
    let result = apply(values[0].integer()?, values[1].integer()?);
    result
        .map(Value::from)
        .ok_or_else(|| refusal("a number is out of range, or is divided by zero"))
}

fn length(array: &Value) -> Result<Option<i64>> {
    Ok(Some(array.items()?.len() as i64).filter(|it| *it > 0))
}

fn matches_regex(values: &[Value], context: &mut Context) -> Result<Value> {
    let (text, pattern) = (values[0].text(), values[1].text());
    if !context.patterns.contains_key(&*pattern) {
        context.spend(MAX_REGEX_BYTES)?;
        let compiled = regex_lite::RegexBuilder::new(&pattern)
            .size_limit(MAX_REGEX_BYTES)
            .build();
        context
            .patterns
            .insert(pattern.to_string(), compiled.map_err(refusal)?);
    }
    context.spend(text.len() * pattern.len())?;
    Ok(context.patterns[&*pattern].is_match(&text).into())
}

/// One column of the row that has a value in another.
fn look_up(context: &Context, [table, by, wanted]: [&str; 3], value: &Value) -> Result<Value> {
    let table = context.catalog.table(table)?;
    let rows = table.having(table.place_of(by), value);
    Ok(rows
        .first()
        .map(|row| row[table.place_of(wanted)].clone())
        .into())
}

/// The object that has this number or name, or null.
fn named(context: &Context, [table, name]: [&str; 2], value: &Value) -> Result<Value> {
    let text = value.text();
    let bare = text
        .trim_start_matches("pg_catalog.")
        .trim_start_matches("public.")
        .trim_matches('"');
    let oid = match value.integer() {
        Ok(oid) => oid.into(),
        Err(_) => look_up(context, [table, name, "oid"], &bare.into())?,
    };
    Ok(match look_up(context, [table, "oid", name], &oid)? {
        Value::Text(name) => Value::Named(oid.integer()?, quoted(&name).into()),
        _ => oid,
    })
}

fn existing(context: &Context, kind: [&str; 2], value: &Value) -> Result<Value> {
    let found = Some(named(context, kind, value)?).filter(|it| *it != Value::Null);
    found.ok_or_else(|| refusal(format!("`{:.64}` does not exist", value.text())))
}
