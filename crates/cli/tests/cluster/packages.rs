//! Packages the binary under test, installs each package into an empty folder, and uses it there.

use std::path::PathBuf;
use std::process::Command;
use std::{env, fs};

use serde_json::json;
use tempfile::TempDir;

use crate::rig::{NODES, Stage, assert_says, repository, run};
use crate::tutorial::{Language, follow_tutorial};

struct Home(TempDir);

impl Home {
    /// An empty folder, but for the packages of this kind in `packages`.
    fn with(kind: &str) -> Self {
        let home = Self(TempDir::new().unwrap());
        let mut script = Command::new(repository("packaging/package.sh"));
        script.arg(env!("CARGO_BIN_EXE_reprise"));
        script.arg(home.path("packages")).arg(kind);
        run(script.env("REPRISE_VERIFY_CRATES", "no"));
        home
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Runs a script here, and returns what it printed.
    #[track_caller]
    fn sh(&self, script: &str) -> String {
        let mut shell = Command::new("sh");
        shell.args(["-exc", script]).current_dir(&self.0);
        shell.env("REPRISE", env!("CARGO_BIN_EXE_reprise"));
        shell.env("REPOSITORY", repository(""));
        let ended = shell.output().unwrap();
        let [printed, trace] = [&ended.stdout, &ended.stderr].map(|it| String::from_utf8_lossy(it));
        assert!(ended.status.success(), "{trace}{printed}");
        printed.into_owned()
    }

    /// The path has only the folder of the installed command, a shell, Node and the stand-ins for Windows.
    fn follow_tutorial_without_rust(&self, installed: &str) {
        self.sh(r#"mkdir tools; for it in sh node npm; do ln -s "$(command -v $it)" tools; done"#);
        let path = env::join_paths([
            self.path(installed),
            self.path("tools"),
            repository("tests/packages/windows"),
        ]);
        follow_tutorial(Language::TypeScript, path.unwrap());
    }

    fn write_csharp_game(&self) {
        let module = reprise_builder::bundled_module("bank").unwrap();
        fs::write(self.path("bank.wasm"), module).unwrap();
        self.sh(
            r#""$REPRISE" generate bank.wasm --language csharp --use-package --out game
            test "$(ls game)" = World.cs
            cp "$REPOSITORY/tests/packages/Game.cs" game"#,
        );
    }
}

fn open_bank() -> (Stage, [String; 3]) {
    let stage = Stage::with("bank");
    stage.run("open", json!({"first": 0, "count": 5, "balance": 100}));
    let urls = NODES.map(|node| stage.urls[node].clone());
    (stage, urls)
}

#[test]
fn the_archive_leads_through_the_tutorial_with_no_rust() {
    let home = Home::with("archive");
    home.sh("mkdir unpacked; tar -xf packages/reprise-*.tar.gz --strip-components 1 -C unpacked");

    assert_says(home.sh("grep '^====' unpacked/NOTICE"), "wasmtime v");
    home.sh("cd unpacked/examples/recipes; test -f src/market.ts -a -f client/recipes.js");
    home.follow_tutorial_without_rust("unpacked");
}

#[test]
fn the_debian_package_leads_through_the_tutorial_with_no_rust() {
    let home = Home::with("deb");
    let unit = home.sh(r#"mkdir root
        PATH=$PATH:/usr/sbin:/sbin dpkg --root="$PWD/root" --log=log --force-not-root --unpack packages/*.deb
        cat root/usr/lib/systemd/system/reprise.service"#);

    assert_says(unit, "ExecStart=/usr/bin/reprise node");
    home.follow_tutorial_without_rust("root/usr/bin");
}

#[test]
fn the_command_from_npm_leads_through_the_tutorial_with_no_rust() {
    let home = Home::with("npm");
    home.sh("npm install --global --prefix global --no-audit ./packages/reprise-cli-*.tgz");

    home.follow_tutorial_without_rust("global/bin");
}

#[test]
fn a_react_page_and_its_module_are_checked_built_and_played_with_the_npm_packages() {
    let (home, (mut stage, urls)) = (Home::with("npm"), open_bank());
    let (nodes, token) = (urls.join(","), &stage.token);
    home.sh(&format!(
        r#"cp "$REPOSITORY"/package*.json "$REPOSITORY/tests/packages/app.tsx" .
        npm install --prefer-offline --no-audit --include=dev ./packages/*.tgz
        PATH=$PWD/node_modules/.bin:$PATH
        mkdir src
        cp "$REPOSITORY/tests/packages/module.ts" src/index.ts
        cp "$REPOSITORY/examples/bank/typescript/src/index.ts" src/bank.ts
        reprise publish . --world bank --url {nodes} --token={token}
        reprise generate . --language typescript --out bindings
        reprise generate . --language typescript --out bindings --use-package
        tsc --strict --noEmit --target esnext --module preserve --jsx react-jsx --types react app.tsx src/index.ts
        esbuild app.tsx --bundle --jsx=automatic --outfile=app.js
        echo '<body><script src="app.js"></script>' >index.html"#
    ));

    let page = format!("file://{}#{nodes}", home.path("index.html").display());
    crate::rig::browse("react.js", &[&page], |url| {
        stage.kill_together(&[urls.iter().position(|it| it == url).unwrap()]);
    });
}

#[test]
fn a_game_plays_with_the_nuget_package() {
    let (home, (_stage, [url, ..])) = (Home::with("nuget"), open_bank());
    home.write_csharp_game();
    let project = r#"<Project Sdk="Microsoft.NET.Sdk">
        <PropertyGroup><OutputType>Exe</OutputType><TargetFramework>net10.0</TargetFramework></PropertyGroup>
        <ItemGroup><PackageReference Include="Reprise.Client" Version="*" /></ItemGroup>
    </Project>"#;
    fs::write(home.path("game/Game.csproj"), project).unwrap();

    let printed = home.sh(&format!(
        r#"export DOTNET_CLI_HOME="$PWD" NUGET_PACKAGES="$PWD/installed"
        "$REPOSITORY/packaging/dotnet.sh" build game --source "$PWD/packages" --disable-build-servers --output built
        "$REPOSITORY/packaging/dotnet.sh" built/Game.dll {url}"#
    ));

    assert_says(printed, "balance 130");
}

/// Unity compiles a package as an assembly apart from the game's. Mono stands in for it here.
#[test]
fn a_game_plays_with_the_unity_package_in_which_every_file_has_an_id_of_its_own() {
    let (home, (_stage, [url, ..])) = (Home::with("unity"), open_bank());
    home.write_csharp_game();

    let printed = home.sh(&format!(
        "tar -xf packages/com.reprise.client-*.tgz
        mcs -target:library -out:Reprise.Client.dll '-recurse:package/Runtime/*.cs'
        mcs -reference:Reprise.Client.dll -out:Game.exe game/*.cs
        mono Game.exe {url}"
    ));

    assert_says(printed, "balance 130");
    assert_eq!(
        home.sh("find package -mindepth 1 -not -name '*.meta' | wc -l"),
        home.sh("grep -rhxE 'guid: [0-9a-f]{32}' package | sort -u | wc -l")
    );
}

#[test]
fn the_examples_in_c_and_cpp_are_built_with_the_cmake_package_and_play_over_tls() {
    let (home, stage) = (Home::with("cmake"), Stage::secure("bank"));
    stage.run("open", json!({"first": 0, "count": 5, "balance": 100}));
    fs::write(
        home.path("bank.wasm"),
        reprise_builder::bundled_module("bank").unwrap(),
    )
    .unwrap();

    let (url, authority) = (&stage.urls[0], stage.authority.as_ref().unwrap().display());
    let printed = home.sh(&format!(
        r#"mkdir unpacked; tar -xf packages/libreprise-*.tar.gz --strip-components 1 -C unpacked
        grep -q '^==== rustls v' unpacked/NOTICE
        cd unpacked/example
        "$REPRISE" generate ../../bank.wasm --language cpp --out .
        cmake -S . -B build -DCMAKE_PREFIX_PATH="$PWD/.." && cmake --build build
        unset LD_LIBRARY_PATH
        if build/pay {url} 2>&1; then exit 1; fi
        export SSL_CERT_FILE={authority}
        build/pay {url}
        build/audit {url}"#
    ));

    for words in ["cannot trust", "balance 130", r#"{"id":0,"balance":70}"#] {
        assert_says(&printed, words);
    }
}

/// Builds the bank with this end to its manifest, and has a world run it.
fn play_bank_built_with(home: &Home, dependencies: &str) {
    let (stage, [url, ..]) = open_bank();
    let manifest = format!("[package]\nname = 'game'\nedition = '2024'\n{dependencies}");
    home.sh(r#"mkdir game; cp -r "$REPOSITORY/examples/bank/src" "$REPOSITORY/Cargo.lock" game"#);
    fs::write(home.path("game/Cargo.toml"), manifest).unwrap();

    let token = &stage.token;
    home.sh(&format!(
        r#"env -u CARGO_TARGET_DIR "$REPRISE" publish game --world bank --url {url} --token={token}"#
    ));

    stage.run("transfer", json!({"from": 0, "to": 1, "amount": 30}));
    let rows = stage.rows("SELECT balance FROM account WHERE id = 1");
    assert_eq!(rows, json!([{"balance": 130}]));
}

#[test]
fn a_module_is_built_from_the_crates() {
    let home = Home::with("crates");
    let version = env!("CARGO_PKG_VERSION");
    let patches = home.sh(&format!(
        r#"for crate in packages/*.crate; do
            tar -xf "$crate"
            name=$(basename "$crate" -{version}.crate)
            echo "$name.path = '../$name-{version}'"
        done"#
    ));
    assert_says(&patches, "reprise-client.path");
    assert_says(&patches, "reprise-testing.path");

    let sdk = format!("[dependencies]\nreprise-module = '{version}'\n[patch.crates-io]\n{patches}");
    play_bank_built_with(&home, &sdk);
}

#[test]
fn a_module_is_built_with_its_sdk_from_git() {
    let home = Home(TempDir::new().unwrap());
    home.sh(r#"git init --quiet --bare reprise-under-test
        export GIT_DIR="$PWD/reprise-under-test" GIT_WORK_TREE="$REPOSITORY"
        git add --all
        git -c user.name=test -c user.email=test@example.com commit --quiet --no-gpg-sign --no-verify --message all"#);

    let origin = home.path("reprise-under-test");
    let sdk = format!(
        "[dependencies]\nreprise-module.git = 'file://{}'",
        origin.display()
    );
    play_bank_built_with(&home, &sdk);

    // The module's bytes must not depend on whose machine has built it.
    home.sh(r#"env -u CARGO_TARGET_DIR "$REPRISE" build game --out game.wasm"#);
    // Cargo would otherwise keep a clone for each run of this test.
    home.sh(r#"clone=$(cargo metadata --manifest-path game/Cargo.toml --format-version 1 | grep -om1 'reprise-under-test-[0-9a-f]*' | head -1)
        cd "${CARGO_HOME:-$HOME/.cargo}/git"
        rm -r "db/${clone:?}" "checkouts/$clone""#);
    let module = fs::read(home.path("game.wasm")).unwrap();
    assert!(!String::from_utf8_lossy(&module).contains("/git/checkouts/"));
}
