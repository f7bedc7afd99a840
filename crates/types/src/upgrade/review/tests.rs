//! Which declarations stop a publish, and which are only listed.

use crate::upgrade::*;
use crate::{Index, Reducer, Revision, Schema, Table, TableKind, Trigger, Type, Visibility};

/// A module in brief. Columns are written as in `"id gold:u64"`, and are `u32` unless they say.
#[derive(Clone, Default)]
struct Module {
    schema: Schema,
    declarations: Declarations,
}

fn fields(columns: &str) -> Vec<Field> {
    let field = |word: &str| match word.split_once(':') {
        None => Field::new(word, Type::U32),
        Some((name, "u64")) => Field::new(name, Type::U64),
        Some((name, variants)) => {
            let variant = |name| Field::new(name, Type::UNIT);
            Field::new(name, Type::Enum(variants.split('|').map(variant).collect()))
        }
    };
    columns.split(' ').map(field).collect()
}

fn purse(columns: &str) -> Module {
    Module::default().table("purse", columns)
}

/// Each declaration is about the table that was added last.
impl Module {
    fn table(mut self, name: &str, columns: &str) -> Self {
        self.schema.tables.push(Table {
            name: name.into(),
            kind: TableKind::Rows,
            visibility: Visibility::Public,
            columns: fields(columns),
            indexes: vec![Index {
                name: "key".into(),
                columns: vec![0],
                unique: true,
            }],
            auto_increment: None,
        });
        self.declarations.heritage.push(Heritage {
            table: name.into(),
            ..Heritage::default()
        });
        self
    }

    fn reducer(
        mut self,
        name: &str,
        trigger: Trigger,
        parameters: Vec<Field>,
        returns: Type,
    ) -> Self {
        let (name, budget_us) = (name.into(), None);
        self.schema.reducers.push(Reducer {
            name,
            trigger,
            parameters,
            returns,
            budget_us,
        });
        self
    }

    fn function(self, name: &str, takes: &str) -> Self {
        let Table {
            name: table,
            columns,
            ..
        } = self.schema.tables.last().unwrap().clone();
        let parameters = vec![Field::new(&table, Type::Struct(fields(takes)))];
        self.reducer(name, Trigger::Migration, parameters, Type::Struct(columns))
    }

    fn heritage(mut self, change: impl FnOnce(&mut Heritage)) -> Self {
        change(self.declarations.heritage.last_mut().unwrap());
        self
    }

    fn was(self, table: &str) -> Self {
        self.heritage(|it| it.was = Some(table.into()))
    }

    fn column_was(self, column: &str, was: &str) -> Self {
        self.heritage(|it| it.renamed.push((column.into(), was.into())))
    }

    fn default_of(self, column: &str) -> Self {
        self.heritage(|it| it.defaults.push((column.into(), vec![0, 0, 0, 7].into())))
    }

    fn version(&self) -> Version<'_> {
        self.schema.check().unwrap();
        Version {
            schema: &self.schema,
            declarations: &self.declarations,
        }
    }

    fn then(&self, next: Self) -> Result<Vec<String>, String> {
        self.then_with(next, &[])
    }

    fn then_with(&self, mut next: Self, consents: &[String]) -> Result<Vec<String>, String> {
        next.declarations.module = [1; 32];
        review(self.version(), next.version(), consents, Revision::NEWEST)
    }

    fn plan(&self, next: &Self) -> Plan {
        let (old, new) = (self.schema.clone().into(), next.schema.clone().into());
        Plan::new(old, new, &next.declarations.heritage).unwrap()
    }
}

#[track_caller]
fn assert_refused(reviewed: Result<Vec<String>, String>, phrases: &[&str]) {
    let problem = reviewed.unwrap_err();
    assert!(phrases.iter().all(|it| problem.contains(it)), "{problem}");
}

#[track_caller]
fn assert_listed(reviewed: Result<Vec<String>, String>, beginnings: &[&str]) {
    let unused = reviewed.unwrap();
    let is_listed = |(line, start): (&String, &&str)| line.starts_with(start);
    let are_listed =
        unused.len() == beginnings.len() && unused.iter().zip(beginnings).all(is_listed);
    assert!(are_listed, "{unused:?}");
}

#[test]
fn a_function_whose_argument_is_slightly_off_is_refused_with_the_field_that_differs() {
    let slips = [
        (
            "id gold:u64 silver",
            "it takes `gold` as u64, and the world has u32",
        ),
        ("id silver gold", "with `silver` where the world has `gold`"),
        ("id gold", "it lacks the world's `silver`"),
        ("id gold silvr", "the world has no `silvr`"),
        ("id gold silver total", "the world has no `total`"),
    ];
    for (takes, difference) in slips {
        for columns in [
            "id total",
            "id gold silver total",
            "id gold",
            "id gold:u64 silver",
        ] {
            let next = purse(columns).function("add_up", takes);
            assert_refused(
                purse("id gold silver").then(next),
                &["`add_up`", difference],
            );
        }
    }
}

#[test]
fn a_function_that_has_been_applied_may_stay_through_later_changes() {
    let live = purse("id total").function("add_up", "id gold silver");
    for columns in ["id total", "id total gems", "id gems", "id"] {
        for name in ["add_up", "from_first"] {
            let next = purse(columns).function(name, "id gold silver");
            assert_listed(
                live.then(next),
                &[&format!("`{name}` is not run on `purse`")],
            );
        }
    }
    let renamed = Module::default()
        .table("wallet", "id total gems")
        .was("purse");
    assert_listed(
        live.then(renamed.function("add_up", "id gold silver")),
        &["`add_up` is not run"],
    );
}

#[test]
fn a_function_that_has_been_applied_may_share_an_enum_that_grows() {
    let live = purse("id kind:a|b total").function("add_up", "id kind:a|b gold");
    let next = purse("id kind:a|b|c total").function("add_up", "id kind:a|b|c gold");
    assert_listed(live.then(next), &["`add_up` is not run"]);
}

#[test]
fn a_function_that_is_edited_for_the_next_upgrade_is_judged_afresh() {
    let live = purse("id total").function("convert", "id gold silver");
    let next = purse("id gems").function("convert", "id total:u64");
    assert_refused(live.then(next), &["`convert`", "`total`"]);
}

#[test]
fn a_release_can_be_rolled_back_to_one_whose_function_has_since_been_removed() {
    let earlier = purse("id total").function("add_up", "id gold silver");
    assert_listed(
        purse("id total gems").then(earlier),
        &["`add_up` is not run"],
    );
}

#[test]
fn a_function_for_other_worlds_is_listed_beside_the_one_that_runs() {
    let next = purse("id total")
        .function("from_first", "id gold")
        .function("from_second", "id gold silver");
    assert_listed(
        purse("id gold silver").then(next),
        &["`from_first` is not run"],
    );
}

#[test]
fn a_function_for_a_later_version_is_listed_only_if_a_default_provides_for_this_one() {
    let next = purse("wax id gold").function("melt", "seal id gold");
    assert_refused(
        purse("id gold").then(next.clone()),
        &["the world has no `seal`"],
    );
    assert_listed(
        purse("id gold").then(next.default_of("wax")),
        &["`melt` is not run"],
    );

    for slip in ["gold id", "id gold:u64", "id glod", "id gold wax"] {
        let next = purse("wax id gold")
            .function("melt", slip)
            .default_of("wax");
        assert_refused(purse("id gold").then(next), &["`melt`"]);
    }
}

#[test]
fn a_function_that_changes_no_column_is_said_not_to_run() {
    let next = purse("id gold").function("times_ten", "id gold");
    let line = "`times_ten` is not run on `purse`: a migration runs only when the columns change";
    assert_listed(purse("id gold").then(next), &[line]);
}

#[test]
fn two_functions_that_both_fit_are_refused() {
    let next = purse("id total")
        .function("add_up", "id gold")
        .function("round", "id gold");
    assert_refused(purse("id gold").then(next), &["`add_up`", "`round`"]);
}

#[test]
fn a_function_for_a_table_that_is_renamed_without_saying_so_is_refused() {
    let wallet = Module::default()
        .table("wallet", "id total")
        .function("add_up", "id gold silver");
    assert_refused(
        purse("id gold silver").then(wallet.clone()),
        &["`add_up`", "was = \"purse\""],
    );
    assert_listed(
        purse("id gold silver").then(wallet.clone().was("purse")),
        &[],
    );
    assert_listed(
        purse("id colour").then(wallet),
        &["`add_up` is not run on `wallet`: the table is new"],
    );
}

#[test]
fn a_former_name_that_is_misspelt_is_refused_if_its_likely_column_or_table_would_be_dropped() {
    let live = purse("id gold silver");
    assert_refused(
        live.then(purse("id coins silver").column_was("coins", "glod")),
        &["was(glod)", "`gold`"],
    );
    assert_listed(
        live.then(purse("id gold silver coins").column_was("coins", "glod")),
        &["`was(glod)`"],
    );

    let wallet = Module::default()
        .table("wallet", "id gold silver")
        .was("prse");
    assert_refused(live.then(wallet.clone()), &["\"prse\"", "`purse`"]);
    assert_listed(
        live.then(wallet.table("purse", "id gold silver")),
        &["`was = \"prse\"`"],
    );
}

#[test]
fn a_renaming_onto_a_name_that_is_taken_is_refused() {
    let live = purse("id gold silver");
    let swap = purse("id gold silver")
        .column_was("gold", "silver")
        .column_was("silver", "gold");
    assert_refused(live.then(swap), &["was(silver)", "already has `gold`"]);
    assert_refused(
        live.then(purse("id gold").column_was("gold", "silver")),
        &["was(silver)"],
    );
    let twins = purse("id a b silver")
        .column_was("a", "gold")
        .column_was("b", "gold");
    assert_refused(live.then(twins), &["on `b`", "another column"]);

    let live = live.table("wallet", "id");
    assert_refused(
        live.then(Module::default().table("wallet", "id").was("purse")),
        &["\"purse\""],
    );
}

#[test]
fn a_former_name_that_has_been_applied_may_stay_even_once_it_is_used_again() {
    let live = purse("id coins gold").column_was("coins", "gold");
    for columns in ["id coins gold", "id coins"] {
        assert_listed(
            live.then(purse(columns).column_was("coins", "gold")),
            &["`was(gold)` on `purse.coins`"],
        );
    }
    let wallet = Module::default().table("wallet", "id").was("purse");
    assert_listed(
        wallet.clone().table("purse", "id").then(wallet),
        &["`was = \"purse\"` on `wallet`"],
    );
}

#[test]
fn a_rollback_or_a_skipped_version_that_looks_like_a_slip_goes_ahead_once_its_declaration_is_waived()
 {
    let wallet = Module::default().table("wallet", "id gold").was("pouch");
    let honest = [
        // Rollbacks, from releases that removed the declaration and added a column.
        (
            "id gold gems",
            purse("id gold").function("fold", "id gold silver"),
            "fold",
        ),
        (
            "id coins gold",
            purse("id coins").column_was("coins", "gold"),
            "gold",
        ),
        // Worlds that never had the version in between.
        (
            "id gold",
            purse("id gold tin:u64").function("widen", "id gold tin"),
            "widen",
        ),
        (
            "id luck",
            purse("id coins").column_was("coins", "gold"),
            "gold",
        ),
        ("id gold", wallet, "pouch"),
    ];
    for (columns, next, name) in honest {
        let live = purse(columns);
        assert_refused(
            live.then_with(next.clone(), &[waiver("another"), name.to_owned()]),
            &[&format!("--allow-unused {name}")],
        );
        assert_listed(
            live.then_with(next, &[waiver(name)]),
            &[&format!("`{name}` is not used")],
        );
    }
}

#[test]
fn a_default_is_listed_unless_it_fills_a_column() {
    let next = purse("id gold gems").default_of("gold").default_of("gems");
    assert_listed(
        purse("id gold").then(next.clone()),
        &["`default` on `gold` of `purse` is not used"],
    );
    let line = "`default` on `gold`, `gems` of `purse` is not used: `convert` makes the rows";
    assert_listed(
        purse("id gold").then(next.function("convert", "id gold")),
        &[line],
    );
}

#[test]
fn hooks_that_will_not_run_are_listed() {
    let with = |name, trigger| purse("id").reducer(name, trigger, Vec::new(), Type::UNIT);
    assert_listed(
        purse("id").then(with("seed", Trigger::Init)),
        &["`seed` is not run"],
    );

    let module = with("refill", Trigger::Upgrade);
    assert_listed(module.then(module.clone()), &[]);
    assert_listed(
        review(module.version(), module.version(), &[], Revision::NEWEST),
        &["`refill` is not run"],
    );
}

#[test]
fn a_column_that_a_function_consumes_needs_no_consent_but_a_real_loss_does() {
    let live = purse("id gold silver");
    let reading = |columns: &[&str]| {
        let reads = columns.iter().map(|&it| ("add_up".into(), it.into()));
        let next = purse("id total").function("add_up", "id gold silver");
        live.plan(&next.heritage(|it| it.reads.extend(reads)))
    };
    let (merged, forgetful) = (reading(&["gold", "silver"]), reading(&["gold"]));

    let refusal = forgetful.check_consent(&[], Revision::NEWEST).unwrap_err();
    assert!(refusal.contains("in `purse.silver`;"), "{refusal}");
    assert_eq!(merged.check_consent(&[], Revision::NEWEST), Ok(()));
    assert!(merged.check_consent(&[], Revision(5)).is_err());
    assert!(
        live.plan(&purse("id total"))
            .check_consent(&[], Revision::NEWEST)
            .is_err()
    );
}

#[test]
fn an_earlier_sdks_guess_that_a_column_is_kept_is_no_consent() {
    // This is all that such a module says of a function that keeps only `old.items.len()`.
    let next = purse("id count").function("count_up", "id items");
    let next = next.heritage(|it| {
        it.reads.push(("count_up".into(), "items".into()));
        it.guesses_reads = true;
    });
    let plan = purse("id items").plan(&next);

    let verdict = plan.check_consent(&[], Revision::NEWEST);

    assert!(verdict.is_err(), "the items are dropped without consent");
    assert_eq!(
        plan.check_consent(&["purse.items".into()], Revision::NEWEST),
        Ok(())
    );
}

#[test]
fn a_column_that_changes_type_breaks_players_unless_they_can_still_read_it() {
    let breaks = |old, new| {
        let steps = purse(old).plan(&new).steps(Revision::NEWEST);
        let step = steps.iter().find(|it| it.breaks_clients).unwrap();
        (step.breaks_players, step.grows_for_players)
    };
    assert_eq!(breaks("id gold", purse("id gold:u64")), (false, true));
    assert_eq!(breaks("id coin:A|B", purse("id coin:A|B|C")), (false, true));
    let rescaled = purse("id gold:u64").function("in_cents", "id gold");
    assert_eq!(breaks("id gold", rescaled), (true, false));
    let with_an_old_function = purse("id gold:u64 gems").function("add_gems", "id gold");
    assert_eq!(breaks("id gold gems", with_an_old_function), (true, false));
    let narrowed = purse("id gold").function("narrow", "id gold:u64");
    assert!(breaks("id gold:u64", narrowed).0);
}

#[test]
fn a_function_of_the_live_module_does_not_run_again_when_the_columns_come_back() {
    let live = purse("id gold").function("in_cents", "id gold");
    let next = |name| purse("id gold gems").function(name, "id gold");
    let runs = |name| {
        live.plan(&next(name))
            .descents()
            .any(|it| it.1.function.is_some())
    };

    assert_refused(live.then(next("in_cents")), &["--allow-unused in_cents"]);
    assert_listed(
        live.then_with(next("in_cents"), &[waiver("in_cents")]),
        &["`in_cents` is not used"],
    );
    assert_eq!(["in_cents", "in_cents_again"].map(runs), [false, true]);
}

/// Its purses are numbered, and are timers that repeat, until `change` says otherwise.
fn clockwork(change: impl FnOnce(&mut Schema)) -> Module {
    let mut module = purse("id");
    let table = &mut module.schema.tables[0];
    let more = [("due", Type::Timestamp), ("gap", Type::Duration)];
    (table.columns).extend(more.map(|(name, ty)| Field::new(name, ty)));
    table.indexes.push(Index {
        name: "due".into(),
        columns: vec![1],
        unique: false,
    });
    (table.kind, table.auto_increment) = (timers(Some(2)), Some(0));
    let row = vec![Field::new("purse", Type::Struct(table.columns.clone()))];
    let mut module = module.reducer("ring", Trigger::Timer, row, Type::UNIT);
    change(&mut module.schema);
    module
}

fn timers(every: Option<u16>) -> TableKind {
    let (reducer, due) = (crate::ReducerId(0), crate::IndexId(1));
    TableKind::Timers {
        reducer,
        due,
        every,
    }
}

#[test]
fn a_counter_or_a_period_is_dropped_only_with_consent() {
    let changes: [fn(&mut Schema); 2] = [
        |it| it.tables[0].auto_increment = None,
        |it| it.tables[0].kind = timers(None),
    ];
    for (change, lost) in changes
        .into_iter()
        .zip(["purse.id.auto", "purse.gap.every"])
    {
        let plan = clockwork(|_| {}).plan(&clockwork(change));

        assert!(plan.check_consent(&[], Revision::NEWEST).is_err(), "{lost}");
        assert_eq!(plan.check_consent(&[lost.into()], Revision::NEWEST), Ok(()));
        assert_eq!(plan.check_consent(&[], Revision(6)), Ok(()));
    }
}

#[test]
fn a_period_is_moved_to_another_column_only_with_consent() {
    let moved = clockwork(|it| {
        let period = Field::new("period", Type::Option(Box::new(Type::Duration)));
        it.tables[0].columns.push(period);
        it.tables[0].kind = timers(Some(3));
    });

    let consent = clockwork(|_| {})
        .plan(&moved)
        .check_consent(&[], Revision::NEWEST);

    assert!(consent.is_err_and(|it| it.contains("purse.gap.every")));
}

#[test]
fn a_period_is_added_only_if_the_waiting_timers_are_told_what_it_is() {
    let change = |change: fn(&mut Table)| {
        clockwork(|it| {
            change(&mut it.tables[0]);
            it.reducers[0].parameters[0].ty = Type::Struct(it.tables[0].columns.clone());
        })
    };
    let once = change(|it| {
        it.kind = timers(None);
        it.columns.pop();
    });
    let repeating = change(|_| {});
    let optional = change(|it| it.columns[2].ty = Type::Option(Box::new(Type::Duration)));

    assert_refused(once.then(repeating.clone()), &["0 for `gap`", "default"]);
    assert_listed(once.then(repeating.clone().default_of("gap")), &[]);
    assert_listed(once.then(optional), &[]);
    assert_listed(repeating.then(repeating.clone()), &[]);
    assert!(review(once.version(), repeating.version(), &[], Revision(6)).is_ok());
}

#[test]
fn a_plan_has_a_step_for_each_way_in_which_schemas_differ() {
    let changes: [fn(&mut Schema); 4] = [
        |it| it.tables[0].kind = TableKind::Rows,
        |it| it.tables[0].kind = timers(None),
        |it| it.tables[0].indexes[1].name = "soonest".into(),
        |it| it.reducers[0].budget_us = Some(5),
    ];
    let count = |old: &Module, new: &Module| old.plan(new).steps(Revision::NEWEST).len();
    let same = clockwork(|_| {});

    assert_eq!(count(&same, &same), 0);
    let others = changes.map(clockwork);
    assert_eq!(
        others.map(|it| (count(&same, &it), count(&it, &same))),
        [(1, 1); 4]
    );
}
