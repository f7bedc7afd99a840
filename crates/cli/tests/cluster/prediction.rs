//! Prediction in the TypeScript client, for modules in both languages. The stories are in `tests/prediction`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use base64::prelude::{BASE64_STANDARD, Engine};
use reprise_builder::bundled_module;
use serde_json::json;
use tempfile::TempDir;

use crate::rig::{Stage, assert_says, built_once, output, perform, repository, run};

const FORESIGHT: [&str; 2] = ["foresight", "foresight/typescript"];
const LANTERNFALL: [&str; 2] = ["lanternfall", "lanternfall/typescript"];

fn generate(source: &Path, out: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
    command.arg("generate").arg(source);
    command.args(["--language=typescript", "--out"]).arg(out);
    command
}

fn source_of(module: &str) -> PathBuf {
    match module.starts_with("foresight") {
        true => repository("tests/modules").join(module),
        false => repository("examples").join(module),
    }
}

fn bindings(module: &str) -> PathBuf {
    built_once(
        &format!("predicted-{}", module.replace('/', "-")),
        |folder| {
            run(&mut generate(&source_of(module), folder));
            fs::write(folder.join("package.json"), r#"{"type": "module"}"#).unwrap();
        },
    )
}

fn arguments(stage: &Stage, module: &str) -> [String; 4] {
    let (folder, world) = (bindings(module).display().to_string(), stage.world().into());
    [folder, stage.urls.join(","), world, stage.token.clone()]
}

fn tell(story: &str, arguments: &[String; 4], grant: impl FnMut(&str)) {
    let arguments = arguments.each_ref().map(String::as_str);
    perform(&format!("tests/prediction/{story}"), &arguments, grant);
}

fn tell_alone<const COUNT: usize>(story: &str, modules: [&str; COUNT]) {
    for module in modules {
        let stage = Stage::start_alone(module, &["game"], &[]);
        tell(story, &arguments(&stage, module), |wish| {
            panic!("cannot {wish}")
        });
    }
}

/// A project that has this as its `src/index.ts`. It is inside the checkout, where it finds esbuild.
fn project_with(source: &str) -> TempDir {
    let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    fs::create_dir(folder.path().join("src")).unwrap();
    fs::write(folder.path().join("src/index.ts"), source).unwrap();
    folder
}

fn foresight_source() -> String {
    fs::read_to_string(source_of(FORESIGHT[1]).join("src/index.ts")).unwrap()
}

fn predicted_in(bindings: &Path) -> String {
    let text = fs::read_to_string(bindings.join("predicted.js")).unwrap();
    let module = BASE64_STANDARD.decode(text.split('"').nth(1).unwrap());
    String::from_utf8_lossy(&module.unwrap()).into_owned()
}

#[test]
fn the_module_for_clients_has_none_of_the_secrets_that_are_planted_in_other_reducers() {
    for module in FORESIGHT {
        let whole = bundled_module(module).unwrap();
        let whole = String::from_utf8_lossy(&whole);
        let predicted = predicted_in(&bindings(module));

        // A comparison with a constant may be compiled to no text, so the others have to be seen too.
        for planted in [
            "SECRET-in-static",
            "SECRET-in-a-timer",
            "SECRETInARefusal",
            "open_vault",
        ] {
            assert!(whole.contains(planted), "{module} lacks {planted}");
        }
        assert!(predicted.contains("PUBLIC-refusal"));
        for secret in ["SECRET", "secret_helper", "open_vault", "seal_vault"] {
            assert!(!predicted.contains(secret), "{module} gives away {secret}");
        }
    }
}

#[test]
fn a_package_that_has_eval_in_it_gives_no_secret_away() {
    let project = project_with(&(foresight_source() + "\nimport \"optional\";"));
    let package = project.path().join("node_modules/optional");
    fs::create_dir_all(&package).unwrap();
    let source = "exports.load = (name) => eval('require')(name);";
    fs::write(package.join("index.js"), source).unwrap();
    fs::write(package.join("package.json"), "{}").unwrap();

    let out = project.path().join("bindings");
    run(&mut generate(project.path(), &out));

    let predicted = predicted_in(&out);
    assert!(predicted.contains("PUBLIC-refusal") && !predicted.contains("SECRET"));
}

/// What clients get of a project in which a predicted reducer reads `public`, and another reads `secret`.
fn predicted_with(head: &str, [public, secret]: [&str; 2]) -> Result<String, String> {
    let project = project_with(&format!(
        r#"import {{ ensure, reducer }} from "@reprise/module";
        {head}
        export const walk = reducer({{ predict: true, run() {{ ensure(false, {public}); }} }});
        export const redeem = reducer({{ run() {{ ensure(false, {secret}); }} }});"#
    ));
    let json = r#"{"speed": "PUBLIC, like this", "code": "SECRET", "boss": {"速さ": "PUBLIC", "weak spot": "SECRET"}}"#;
    let script = r#"exports.speed = "PUBLIC"; exports.code = "SECRET";"#;
    for (name, text) in [("balance.json", json), ("rules.cjs", script)] {
        fs::write(project.path().join("src").join(name), text).unwrap();
    }
    let out = project.path().join("bindings");
    output(&mut generate(project.path(), &out)).map(|_| predicted_in(&out))
}

#[test]
fn a_secret_is_left_out_although_it_shares_a_file_an_object_or_a_statement_with_what_is_predicted()
{
    let json = r#"import balance from "./balance.json";"#;
    let unpacked = format!("{json} const {{ speed, code: CODE }} = balance;");
    let local = format!("{json} function speed() {{ const {{ speed }} = balance; return speed; }}");
    let chained = r#"const code = () => "SECRET"; const words = { a: "PUBLIC", b: "SECRET" };
        const rules = Object.freeze({ speed() { return words.a + ", by the rules"; }, code, b: words.b });"#;
    let commented = r#"const größe = {
        /** The hero's. */
        inner: { word: "PUBLIC", say() { return this.word; } },
        // Never show this to players.
        code: "SECRET",
    };"#;
    for (head, reads) in [
        (json, ["balance.speed", "balance.code"]),
        (json, ["balance.boss.速さ", r#"balance.boss["weak spot"]"#]),
        (&unpacked, ["speed", "CODE"]),
        (&local, ["speed()", "balance.code"]),
        (chained, ["rules.speed()", "rules.code() + rules.b"]),
        (
            r#"const [a, b] = [/* a */ "PUBLIC", /* b */ "SECRET"];"#,
            ["a", "b"],
        ),
        (commented, ["größe.inner.say()", "größe.code"]),
        (
            r#"const trim = (it) => it.trim(); class Rule { word; constructor(it) { this.word = trim(it); } }
            const rules = { a: new Rule("PUBLIC"), b: new Rule("SECRET") };"#,
            ["rules.a.word", "rules.b.word"],
        ),
        (
            r#"enum K { A, B } const by = { [K.A]: "PUBLIC", [K.B]: "SECRET" };"#,
            ["by[K.A]", "by[K.B]"],
        ),
        (
            r#"const { a, b } = { a: "PUBLIC", b: "SECRET" };"#,
            ["a", "b"],
        ),
    ] {
        let predicted = predicted_with(head, reads).unwrap();

        assert!(predicted.contains("PUBLIC"), "{head}");
        assert!(!predicted.contains("SECRET"), "{head}");
    }
}

#[test]
fn a_property_stays_if_a_prediction_can_reach_it_in_any_way() {
    let head = r#"function loud() { return this.word; }
        const key = "word", base = { word: "PUBLIC-1" }, held = { word: "PUBLIC-2", say() { return this.word; } };
        const lent = { word: "PUBLIC-3", loud }, keyed = { word: "PUBLIC-4" }, spread = { ...base, other: 1 };
        const fallback = { word: "PUBLIC-5" }, empty = { other: 1 };
        function defaulted() { const { word = fallback.word } = empty; return word; }
        const tool = { say() { return this.word; } }, borrowed = { word: "PUBLIC-6", say: tool.say };
        const derived = { ...tool, word: "PUBLIC-7" };
        const got = { word: "PUBLIC-8", get said() { return /"/.source + this.word + '"'; } };
        const all: string[] = [], item = (word: string) => all.push(word);
        const items = { first: item("PUBLIC-9"), last: item("") }, [one, two] = [item("PUBLIC-10"), item("")];
        const size = ["PUBLIC-11", ""], [width, height] = size;
        const both = { a: 1, b: "PUBLIC-12" };
        function chained() { let a, all; all = { a } = both; return all.b + a; }"#;
    let public = "spread.word + held.say() + lent.loud() + keyed[key.trim()] + defaulted() + borrowed.say() \
        + derived.say() + got.said + items.last + two + width + chained()";

    let predicted = predicted_with(head, [public, "one + height"]).unwrap();

    for number in 1..=12 {
        assert!(predicted.contains(&format!("PUBLIC-{number}")), "{number}");
    }
}

#[test]
fn an_unread_property_stays_if_working_it_out_changes_what_a_prediction_reads() {
    for (head, make) in [
        (
            "class Item { static n = 0; id = Item.n++; constructor(word: string) {} }",
            "new Item",
        ),
        (
            "let n = 0; class Item { id = n++; constructor(word: string) {} }",
            "new Item",
        ),
        (
            "const ids = { n: 0, next(word: string) { return { id: this.n++ }; } };",
            "ids.next",
        ),
        (
            "class Ids { static n = 0; static next(word: string) { return { id: this.n++ }; } }",
            "Ids.next",
        ),
        (
            "const seed = { n: 0 }; function roll(from, word) { return { id: from.n++ }; }",
            "((word) => roll(seed, word))",
        ),
        (
            "const from = (n) => () => n++, draw = from(0), roll = (it, word) => ({ id: it() });",
            "((word) => roll(draw, word))",
        ),
    ] {
        let head = format!(
            r#"{head} const items = {{ first: {make}("PUBLIC"), last: {make}(""), code: "SECRET" }};"#
        );

        let predicted = predicted_with(&head, ["items.last.id", "items.code"]).unwrap();

        assert!(predicted.contains("PUBLIC"), "{head}");
        assert!(!predicted.contains("SECRET"), "{head}");
    }
}

#[test]
fn a_script_is_refused_if_what_is_predicted_cannot_be_divided_from_the_rest() {
    for (head, problem) in [
        (
            r#"import { speed, code } from "./rules.cjs";"#,
            "rules.cjs is CommonJS",
        ),
        (
            r#"const [[speed], code] = [["PUBLIC"], "SECRET"];"#,
            "players would get `code`",
        ),
    ] {
        assert_says(
            predicted_with(head, ["speed", "code"]).unwrap_err(),
            problem,
        );
    }
}

#[test]
fn a_script_is_refused_if_another_reducer_would_go_to_clients_with_a_predicted_one() {
    let together = "const pair = [
        reducer({ predict: true, run() {} }), reducer({ run() { console.log('SECRET'); } })];
        export const browse = pair[0], restock = pair[1];";
    let project = project_with(&(foresight_source() + together));
    let out = project.path().join("bindings");

    let refusal = output(&mut generate(project.path(), &out)).unwrap_err();

    assert_says(refusal, "a reducer without `predict` would be given");
    assert!(!out.join("predicted.js").exists());
}

#[test]
fn a_script_is_told_if_clients_would_miss_a_statement_and_one_that_predicts_nothing_gets_no_module()
{
    let source = foresight_source() + "\nfunction tune() { SQUARES[7] = 1; }\ntune();";
    let project = project_with(&source);
    let out = project.path().join("bindings");
    let refusal = output(&mut generate(project.path(), &out)).unwrap_err();
    assert_says(
        refusal,
        "`tune();` changes `SQUARES`, which a predicted reducer uses",
    );

    run(&mut generate(&source_of(FORESIGHT[1]), &out));
    assert!(out.join("predicted.js").exists());
    let project = project_with(&source.replace("predict: true", "predict: false"));
    run(&mut generate(project.path(), &out));
    assert!(out.join("world.js").exists() && !out.join("predicted.js").exists());
}

#[test]
fn whatever_is_predicted_for_a_player_who_is_alone_comes_true() {
    tell_alone("agrees.js", FORESIGHT);
}

#[test]
fn a_prediction_gives_up_where_it_cannot_know_and_bad_options_are_refused() {
    tell_alone("gives-up.js", FORESIGHT);
}

#[test]
fn the_loser_of_a_race_for_the_last_ore_is_corrected_once() {
    for module in LANTERNFALL {
        let stage = Stage::start_alone(module, &["game"], &[]);
        // However slow the machine, the vein stays empty.
        let hour_us = 3_600_000_000_u64;
        let rules = json!({
            "max_step": 4, "reach": 4, "vein_ore": 1, "respawn_after": hour_us,
            "rest_every": hour_us, "offer_lifetime": hour_us,
        });
        stage.run("configure", rules);
        tell("last-ore.js", &arguments(&stage, module), |_| {});
    }
}

#[test]
fn the_layer_is_empty_whenever_calls_have_settled_through_failovers_rejections_and_publishes() {
    let mut stage = Stage::with("foresight");
    let grown = foresight_source()
        .replacen("y: t.i16 },", "y: t.i16, hue: t.option(t.u8) },", 1)
        .replace("...place, mark:", "...place, hue: null, mark:");
    let (grown, mut killed) = (project_with(&grown), 0);
    let publish = |folder: &Path| format!("publish {} --world foresight", folder.display());

    tell(
        "storm.js",
        &arguments(&stage, "foresight"),
        |wish| match wish {
            "kill the primary" => {
                killed = stage.leader();
                stage.kill_together(&[killed]);
            }
            "start it again" => {
                stage.restart_all(&[killed]);
                stage.wait_to_serve(killed);
            }
            "publish the other language" => drop(stage.order(&publish(&source_of(FORESIGHT[1])))),
            "publish another column" => drop(stage.order(&publish(grown.path()))),
            other => panic!("cannot {other}"),
        },
    );
}

#[test]
fn the_recipes_work() {
    tell_alone("recipes.js", ["recipes"]);
}

#[test]
#[ignore = "it only prints timings"]
fn measure() {
    tell_alone("measure.js", LANTERNFALL);
}
