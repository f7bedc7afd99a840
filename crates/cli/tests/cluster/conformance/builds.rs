//! Generating each language's bindings with the `reprise` binary, and building its player.

use std::fs;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};
use std::process::Command;

use reprise_types::{ErrorCode, wire};

use super::world::{Figure, Sample};
use crate::rig::{assert_says, built_once, output, repository, run};

pub(super) fn typescript_player() -> Command {
    let folder = built_once("typescript-player", |folder| {
        generate_into(folder, "typescript");
        let script = repository("tests/conformance/typescript/build.js");
        run(Command::new("node").arg(script).arg(folder));
    });
    let mut command = Command::new("node");
    command.arg(folder.join("player.mjs"));
    command
}

pub(super) fn csharp_player() -> Command {
    let folder = built_once("csharp-player", |folder| {
        generate_into(folder, "csharp");
        run(Command::new(repository("tests/conformance/csharp/build.sh")).arg(folder));
    });
    let mut command = Command::new("mono");
    command.arg(folder.join("Player.exe"));
    command
}

/// The folder of the library for C and C++, which Cargo builds beside this program.
fn c_library_folder() -> PathBuf {
    std::env::current_exe().unwrap().with_file_name("")
}

/// Builds a program under AddressSanitizer, which also watches the library's heap, and reports leaks at the exit.
pub(super) fn build_sanitized(compiler: &str, standard: &str, source: &str, folder: &Path) {
    let library = c_library_folder();
    run(Command::new(compiler)
        .current_dir(folder)
        .args([
            standard,
            "-fsanitize=address,undefined",
            "-fno-sanitize-recover=all",
            "-pthread",
        ])
        .args([
            "-Wall",
            "-Wextra",
            "-Wpedantic",
            "-Wconversion",
            "-Werror",
            "-I.",
        ])
        // These checks take nearly half of the compiler's time, for which every story waits.
        .arg("-fno-sanitize=null,alignment,vptr,pointer-overflow,object-size")
        .arg(format!("-I{}", repository("sdk/c/include").display()))
        .arg(repository(source))
        .arg(library.join("libreprise_c.so"))
        .arg(format!("-Wl,-rpath,{}", library.display()))
        .args(["-o", "program"]));
}

pub(super) fn cpp_player() -> Command {
    let folder = built_once("cpp-player", |folder| {
        generate_into(folder, "cpp");
        build_sanitized(
            "g++",
            "-std=c++17",
            "tests/conformance/cpp/player.cpp",
            folder,
        );
    });
    Command::new(folder.join("program"))
}

pub(super) fn generate(language: &str) -> PathBuf {
    // Tests that run side by side can have the same process id.
    let name = format!("bindings/{:016x}", rand::random::<u64>());
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    generate_into(&folder, language);
    folder
}

fn generate_into(folder: &Path, language: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
    command
        .arg("generate")
        .arg(repository("tests/modules/gamut"));
    run(command.args(["--language", language, "--out"]).arg(folder));
}

#[test]
fn the_rust_players_bindings_are_those_that_generate_writes() {
    let fresh = generate("rust").join("world.rs");
    let is_current = fs::read_to_string(&fresh).unwrap() == include_str!("world.rs");
    assert!(is_current, "copy {} beside this file", fresh.display());
}

/// A code is sent as its number, and a client that misreads one may give up on a healthy cluster.
#[test]
fn every_client_lists_every_error_code_in_order() {
    let codes = (0..128).map_while(|number| wire::decode::<ErrorCode>(&[number]).ok());
    let (mut typescript, mut csharp) = (String::new(), String::new());
    for code in codes {
        typescript += &format!("\"{}\",", code.name());
        csharp += &format!("{code:?},");
        let is_among_transient =
            (ErrorCode::Throttled as u8..=ErrorCode::Unknown as u8).contains(&(code as u8));
        assert_eq!(
            code.is_transient(),
            is_among_transient,
            "tell the clients that {code:?} is transient"
        );
    }
    for (path, list) in [
        ("sdk/typescript/src/errors.ts", typescript),
        ("sdk/csharp/src/Errors.cs", csharp),
    ] {
        let source = fs::read_to_string(repository(path)).unwrap();
        let source: String = source.split_whitespace().collect();
        assert!(source.contains(&list), "{path} should list {list}");
    }
}

/// All the players are compiled against these bindings.
#[test]
fn types_have_the_modules_names_and_those_with_none_are_named_after_their_reducers() {
    let read = |language, file| fs::read_to_string(generate(language).join(file)).unwrap();
    let languages = [
        (read("rust", "world.rs"), ["fn dig(", "fn fish("]),
        (
            read("typescript", "world.d.ts"),
            ["readonly dig:", "readonly fish:"],
        ),
        (read("csharp", "World.cs"), ["> Dig(", "> Fish("]),
        (read("cpp", "world.hpp"), ["> dig(", "> fish("]),
    ];
    for (text, reducers) in languages {
        for (reducer, result) in reducers.into_iter().zip(["DigResult", "FishResult"]) {
            assert_says(
                text.lines().find(|it| it.contains(reducer)).unwrap(),
                result,
            );
        }
        for name in [" Haul", " Find", " Bait"] {
            assert_says(&text, name);
        }
    }
}

#[test]
fn a_typescript_module_names_its_types_and_refusals_too() {
    let folder = tempfile::tempdir().unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_reprise"));
    command
        .arg("generate")
        .arg(repository("sdk/typescript-module/tests"));
    run(command
        .args(["--language=rust", "--out"])
        .arg(folder.path()));

    let text = fs::read_to_string(folder.path().join("world.rs")).unwrap();
    assert_says(
        &text,
        "plain: KnockPlain, manner: Manner) -> typed::Call<Echo>",
    );
    assert_says(&text, "impl DoorError");
    assert_says(&text, "Short(Debt)");
}

#[test]
fn the_unit_tests_of_the_typescript_client_and_its_hooks_pass() {
    let folder = tempfile::tempdir().unwrap();
    for name in [
        "cache",
        "hooks",
        "matches",
        "prediction",
        "query",
        "renewal",
        "rows",
    ] {
        let bundle = folder.path().join(format!("{name}.cjs"));
        run(Command::new(repository("node_modules/.bin/esbuild"))
            .arg(repository(&format!("sdk/typescript/tests/{name}.test.js")))
            .args(["--bundle", "--platform=node"])
            .arg(format!("--outfile={}", bundle.display())));

        let ended = Command::new("node").arg(bundle).output().unwrap();
        assert!(
            ended.status.success(),
            "{}",
            String::from_utf8_lossy(&ended.stdout)
        );
    }
}

#[test]
fn a_csharp_query_takes_no_step_after_its_limit_but_a_lower_limit() {
    let printed = run_csharp("Steps", &repository("sdk/csharp/src"));

    let limited = [2, 1].map(|it| format!("SELECT a.* FROM \"score\" a LIMIT {it}\n"));
    let refused =
        ["Where", "OrderBy", "Join", "Join"].map(|it| format!("`{it}` must come before `Limit`\n"));
    assert_eq!(printed, limited.concat() + &refused.concat());
}

#[test]
fn a_csharp_game_whose_token_does_not_come_is_asked_again() {
    let printed = run_csharp("Tokens", &repository("sdk/csharp/src"));

    assert_eq!(
        printed,
        "asked at 0\nasked at 10000\nasked at 30000\nlate\n"
    );
}

#[test]
fn a_csharp_process_exits_only_once_a_socket_that_it_has_closed_has_ended() {
    let printed = run_csharp("Leaving", &repository("sdk/csharp/src"));

    assert_eq!(printed, "Closed\n");
}

#[test]
fn a_csharp_query_is_refused_if_it_compares_a_payload_or_names_a_converted_column() {
    let printed = run_csharp("Refusals", &generate("csharp"));

    let expected = [
        &["BadArguments figure"; 3][..],
        &[r#"a."figure" = 'Nothing'"#, r#"a."figure" = 'Circle'"#],
        &["OutdatedClient item.gold"; 3],
        &["watched"; 3],
    ];
    assert_eq!(Vec::from_iter(printed.lines()), expected.concat());
}

#[test]
fn a_rust_query_is_refused_if_it_compares_a_payload() {
    for refusal in [
        catch_unwind(|| Sample::FIGURE.eq(Figure::Circle(5))),
        catch_unwind(|| Sample::FIGURE.ne(Figure::Circle(5))),
        catch_unwind(|| Sample::FIGURE.le(Figure::Path(Vec::new()))),
        catch_unwind(|| Sample::FIGURE.among([Figure::Nothing, Figure::Circle(5)])),
    ] {
        let message = refusal.unwrap_err().downcast::<String>().unwrap();
        assert_says(&message, "`figure` cannot be compared");
    }

    let (plain, circle) = (Sample::FIGURE.eq(Figure::Nothing), Figure::Circle(5));
    let either = Sample::all().filter(plain.or(Sample::FIGURE.has_variant_of(circle)));
    assert_says(
        either.to_string(),
        r#"= 'Nothing' OR a."figure" = 'Circle'"#,
    );
}

/// What one of the suite's programs prints, once it is compiled with all the source in a folder.
fn run_csharp(name: &str, source: &Path) -> String {
    let folder = tempfile::tempdir().unwrap();
    output(&mut csharp_program(name, source, folder.path())).unwrap()
}

pub(super) fn csharp_program(name: &str, source: &Path, folder: &Path) -> Command {
    let program = folder.join("Program.exe");
    run(Command::new("mcs")
        .current_dir(source)
        .args(["-langversion:7", "-recurse:*.cs"])
        .arg(format!("-out:{}", program.display()))
        .arg(repository(&format!("tests/conformance/csharp/{name}.cs"))));
    let mut mono = Command::new("mono");
    mono.arg(program);
    mono
}
