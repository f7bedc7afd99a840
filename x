#!/usr/bin/env bash
# Builds, tests and shows Reprise, first installing whatever this machine lacks.
set -euo pipefail
shopt -s inherit_errexit
cd "$(dirname "$0")"
target=${CARGO_TARGET_DIR:-target}
tools=$(realpath -m "$target/tools")

usage() {
    cat <<'END'
Usage: ./x COMMAND

  build         Build the one binary, target/release/reprise
  package [K]   Leave what a user installs in target/packages, or only the kinds named:
                archive, deb, npm, crates, nuget, unity, cmake
  check [BASE]  In about a minute, check what has changed since main, or since BASE
  test          In about fifteen minutes on 32 cores, run every lint and test (arguments go to nextest)
  soak [WORD]   Run the tests on real nodes that are new or changed since main, or those named,
                a hundred times on busy cores (./x soak --help)
  nightly [P]   Run the long hunts, or only those named: seeds, planted, chaos, soak, slow, model,
                restores, known-bugs, fuzz, advisories, systems, packages
  known-bugs    See that each open bug still shows, or only those whose ids are given
  planted       Switch on each planted bug in turn, and see the simulator catch it
  sim-modules   Build again the modules that the simulator plays, which reshuffles its seeds
  profile       Record again the profile that guides the release build, before each release
  engine        Build again the engine that modules in TypeScript run on
  model         Check the model of replication, and see each broken variant fail
  mutants       Break each line of replication in turn, and list what its scenarios miss
  chaos         Fail real nodes under load, and check every promise (--seconds N --seed S)
  fuzz [T] [S]  Run the fuzz target T, or `all`, for S seconds each (60)
  demo          Run Lanternfall on three nodes, and play it in a browser (--seconds N ends it)
  bench NAME    Run a benchmark scenario (./x bench --help lists them)
END
}

have() {
    local program
    for program; do command -v "$program" >/dev/null || return; done
}

fail() {
    echo "x: $*" >&2
    exit 1
}

as_root() {
    if [ "$(id -u)" = 0 ]; then "$@"; else sudo "$@"; fi
}

apt_get() {
    as_root crates/builder/src/apt-get.sh "$@"
}

install_packages() {
    have apt-get || fail "install these, or what your system calls them, and try again: $*"
    apt_get update -qq
    apt_get install -qq --no-remove --no-install-recommends "$@"
}

# The oldest Rust that can build this workspace.
needed_rust=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)

rust_is_recent() {
    local version
    version=$(rustc --version 2>/dev/null) && have cargo || return 1
    printf '%s\n' "$needed_rust" "$(cut -d' ' -f2 <<<"$version")" | sort --version-sort --check=quiet
}

install_rust() {
    if have rustup; then
        rustup toolchain install stable
        export RUSTUP_TOOLCHAIN=stable
    elif grep -qsx ID=debian /etc/os-release && debian_has_recent_rust; then
        install_packages ca-certificates rustc-web cargo-web
    else
        have curl || install_packages ca-certificates curl
        curl --proto '=https' -sSf https://sh.rustup.rs | sh -s -- -y --no-modify-path
    fi
    hash -r
    rust_is_recent || fail "Reprise needs Rust $needed_rust or later: see https://rustup.rs"
}

debian_has_recent_rust() {
    apt_get update -qq
    local version
    version=$(apt-cache show --no-all-versions rustc-web 2>/dev/null | sed -n 's/^Version: //p')
    dpkg --compare-versions "${version:-0}" ge "$needed_rust"
}

# The WebAssembly target is not here: the first build of a module sees to it (crates/builder).
prepare() {
    PATH="${CARGO_HOME:-$HOME/.cargo}/bin:$PATH:/usr/sbin:$tools/usr/bin:$tools/deny/bin"
    have cc || install_packages build-essential
    rust_is_recent || install_rust
}

prepare_lints() {
    cargo fmt --version &>/dev/null && cargo clippy --version &>/dev/null && return
    if have rustup; then
        rustup component add rustfmt clippy
    else
        install_packages rustfmt-web rust-web-clippy
    fi
}

prepare_npm() {
    have node npm || install_packages nodejs npm
    [ node_modules/.package-lock.json -nt package-lock.json ] || npm ci --no-audit --no-fund
}

# What the TypeScript, C# and C++ clients, and the pages, are checked and tested with.
prepare_clients() {
    prepare_npm
    have mcs monodis cert-sync || install_packages mono-devel mono-utils ca-certificates-mono
    have g++ make cmake clang-format-19 || install_packages g++ make cmake clang-format-19
    have chromium || install_packages chromium fonts-dejavu-core
}

# Installing Debian's package would start a Prometheus server, so only the one tool is taken from it.
prepare_promtool() {
    have promtool && return
    have apt-get || fail "install Prometheus's promtool, and try again"
    apt_get update -qq
    mkdir -p "$tools"
    (cd "$tools" && { apt-get download -qq promtool 2>/dev/null || apt-get download -qq prometheus; })
    dpkg-deb --fsys-tarfile "$tools"/prom*.deb | tar -xC "$tools" ./usr/bin/promtool
}

prepare_python() {
    python3 -c 'import ensurepip' 2>/dev/null || install_packages python3-venv
    [ -x "$1/bin/pip" ] || python3 -m venv "$1"
    "$1/bin/pip" install --quiet --disable-pip-version-check "${@:2}"
}

# The S3 server that backups are tested against.
prepare_s3() {
    [ -x "$target/s3/bin/flask" ] || prepare_python "$target/s3" 'moto[s3]>=5.1,<6' flask flask-cors
}

# SQLAlchemy, pandas and JDBC, which a world is read with, and PostgreSQL, which it is compared with.
prepare_analysts() {
    "$tools/analysts/bin/python" -c 'import asyncpg, pandas' 2>/dev/null ||
        prepare_python "$tools/analysts" 'sqlalchemy>=2,<3' pandas 'psycopg[binary]' psycopg2-binary pg8000 asyncpg
    compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null || have initdb || install_packages postgresql
    have javac || install_packages default-jdk-headless
    [ -f /usr/share/java/postgresql.jar ] || install_packages libpostgresql-jdbc-java
}

# What the change feed is tested against.
prepare_duckdb() {
    "$tools/duckdb/bin/python" -c 'import duckdb' 2>/dev/null || prepare_python "$tools/duckdb" 'duckdb>=1.1,<2'
}

prepare_script_lints() {
    have shellcheck || install_packages shellcheck
    [ -x "$tools/ruff/bin/ruff" ] || prepare_python "$tools/ruff" ruff
}

# Usage: install_from_conda_forge FOLDER PACKAGE. Rattler is that channel's installer as a Python library.
install_from_conda_forge() {
    prepare_python "$target/s3" 'py-rattler>=0.20,<1'
    "$target/s3/bin/python" - "$@" <<'END'
import asyncio, os, sys, rattler
system = rattler.VirtualPackage.detect()
packages = asyncio.run(rattler.solve(["conda-forge"], [sys.argv[2]], virtual_packages=system))
asyncio.run(rattler.install(packages, sys.argv[1], show_progress=False))
# Rattler's threads can abort an interpreter that is shutting down.
os._exit(0)
END
}

# A real object store.
prepare_seaweedfs() {
    [ -x "$target/seaweedfs/bin/weed" ] || install_from_conda_forge "$target/seaweedfs" 'seaweedfs>=4,<5'
}

# What packaging/package.sh runs, for these kinds of package or for all.
prepare_packaging() {
    have git jq strip dpkg-shlibdeps || install_packages git jq binutils dpkg-dev
    [[ ${*:-npm} != *npm* ]] || prepare_npm
    [[ ${*:-nuget} != *nuget* || -x $tools/dotnet/lib/dotnet/dotnet ]] ||
        install_from_conda_forge "$tools/dotnet" 'dotnet-sdk>=10,<11'
}

# What the scripts of the open bugs run, beside the clients' tools and promtool.
prepare_known_bugs() {
    have python3 || install_packages python3
    have psql || install_packages postgresql-client
    [ -x /usr/sbin/nginx ] || install_packages nginx
    have wat2wasm || install_packages wabt
    have faketime || install_packages faketime
    have ip nft || install_packages iproute2 nftables
}

# Its newest release may need a newer Rust than Reprise does.
prepare_nextest() {
    cargo nextest show-config version &>/dev/null || cargo install --locked cargo-nextest@0.9.143
}

# Compiling it would take five minutes of processor time.
prepare_deny() {
    have cargo-deny || install_from_conda_forge "$tools/deny" 'cargo-deny==0.19.0'
}

# The files that differ from where this branch left BASE, whether or not they are committed.
changed_files() {
    git diff --name-only --no-renames "$(git merge-base "$1" HEAD)"
    git ls-files --others --exclude-standard
}

# For each file on standard input, the package of this workspace that holds it.
packages_of_files() {
    jq --raw-input --raw-output --null-input --slurpfile cargo <(cargo metadata --no-deps --format-version 1) '
        $cargo[0] as $cargo
        | [$cargo.packages[] | {name, folder: (.manifest_path | ltrimstr($cargo.workspace_root + "/") | rtrimstr("Cargo.toml"))}]
        | sort_by(.folder | length) as $packages
        | [inputs as $file | $packages | map(select(.folder as $folder | $file | startswith($folder))) | last | values | .name]
        | unique[]'
}

# The test programs of these packages that start no real node. Choosing packages instead would change the
# features of third-party crates, and build those again.
quick_targets() {
    cargo metadata --no-deps --format-version 1 | jq --raw-output --args '
        [.packages[] | select(.name | IN($ARGS.positional[])).targets[] | select(.kind == ["test"]).name]
        - ["cluster"] | unique[] | "--test=" + .' "$@"
}

# What `check` runs whatever has changed: twenty seeds, the recorded old data, which is the only test
# program of the CLI that it builds, and the scenarios without their searches of random histories.
always_checked='test(=the_first_seeds_keep_every_promise) | package(reprise-cli) & kind(test)
    | binary_id(reprise-world::scenarios)
    | binary_id(reprise-replication::scenarios) - test(/^histories::|no_cut_or_reboot_has|gives_no_room_and_keeps_none/)'

# What takes too long for `check`, even when its package has changed.
never_checked='binary_id(reprise-sim::seeds) - test(=the_first_seeds_keep_every_promise) | binary_id(reprise-model::bounded)
    | binary_id(reprise-client::replay)'

# Tests that would draw a seed are given one, so that no change is refused over a case that it has nothing to do with.
# `./x nightly` and plain runs of nextest draw new ones.
fix_seeds() {
    export PROPTEST_RNG_SEED=1 PREDICTION_SEED=1
}

check() {
    local files package packages
    fix_seeds
    have git jq || install_packages git jq
    prepare_lints
    prepare_nextest
    files=$(changed_files "${1:-main}")
    packages=$(packages_of_files <<<"$files")
    readarray -t packages < <(printf '%s' "$packages")
    echo "Changed: ${packages[*]:-no package}"

    checked_tests=$always_checked
    for package in "${packages[@]}"; do
        checked_tests+=" | package(=$package)"
    done
    readarray -t checked_targets < <(quick_targets "${packages[@]}" reprise-{cli,replication,sim,world})
    checked_targets+=(--locked --workspace --lib --bins)

    cargo fmt --all --check
    if grep -qE '\.(tsx?|js|css|html)$|^sdk/typescript-module/|^package(-lock)?\.json$|tsconfig' <<<"$files"; then
        prepare_npm
        npm run --silent check
    fi
    cargo test --quiet --no-run "${checked_targets[@]}"
    side_by_side check_lints run_checked_tests
}

run_checked_tests() {
    cargo nextest run --cargo-quiet "${checked_targets[@]}" --filterset "($checked_tests) - ($never_checked)"
}

# The tests come last and alone, so that they have the cores and the last word.
test_all() {
    fix_seeds
    prepare_lints
    prepare_fuzz_targets
    echo "Building and linting, which takes some minutes the first time."
    side_by_side build_tests prepare_module_compiler prepare_nextest check_with_other_tools check_fuzz_targets
    echo "Built after $SECONDS s."
    side_by_side build_modules check_rust check_lints
    echo "Linted after $SECONDS s."
    rm -rf "$target/tmp/shared"
    REPRISE_MODULES=$test_modules cargo nextest run --cargo-quiet --locked --workspace --profile test "$@"
}

# The tests' other tools are left to `./x test`, so that this starts at once.
soak() {
    have git python3 ip || install_packages git python3 iproute2
    prepare_nextest
    python3 -B tests/runner/soak.py "$@"
}

prepare_test_tools() {
    have curl git ps || install_packages curl git procps
    have systemd-analyze || install_packages systemd
    prepare_promtool
    prepare_clients
    prepare_s3
    prepare_seaweedfs
    prepare_duckdb
    prepare_packaging
    prepare_known_bugs
    prepare_analysts
    prepare_script_lints
}

check_with_other_tools() {
    prepare_test_tools
    prepare_deny
    check_other_sources
    check_dependencies
}

# The first module takes a minute and a half, mostly on one core, if it needs a standard library for WebAssembly.
prepare_module_compiler() {
    cargo run --quiet --locked -p reprise-builder --example compile_module --target-dir "$target/builder" tests/modules/echo
}

# No one build keeps every core busy. A pipeline fails if any part does, and Ctrl-C ends them all.
side_by_side() {
    [ $# = 0 ] || "$1" >&2 | side_by_side "${@:2}"
}

check_rust() {
    cargo fmt --all --check
    cargo test --quiet --locked --workspace --doc --no-fail-fast | { grep -vE '^$|^running 0|ok. 0 passed' || true; }
}

check_other_sources() {
    npm run --silent check
    find . \( -name target -o -name node_modules -o -name '.?*' \) -prune -o -name '*.sh' -print0 | xargs -0 shellcheck x .ci/run bench/pgo/{guide,train}
    find sdk/c tests/conformance/cpp -regex '.*\.[ch]\(pp\)?' -print0 | xargs -0 clang-format-19 --dry-run --Werror
    "$tools/ruff/bin/ruff" check --quiet --no-cache
    tests/known-bugs/run --check
}

check_dependencies() {
    cargo deny --locked check --hide-inclusion-graph licenses bans sources
}

check_lints() {
    cargo clippy --quiet --locked --workspace --all-targets -- -D warnings
}

build_tests() {
    cargo build --locked --workspace --all-targets
}

# Every test has a process of its own, and would otherwise wait for its turn to ask Cargo for its module.
test_modules=$(realpath -m "$target/test-modules")

# A module is compiled on one core, and Cargo builds one at a time in a target folder, so four folders are used.
# The others begin as copies of the first, which has the SDK built.
build_modules() {
    local folder
    rm -rf "$test_modules"
    for folder in "$target"/modules-{1,2,3}; do
        mkdir -p "$folder"
        [ -d "$folder/modules" ] || [ ! -d "$target/modules" ] || cp -a "$target/modules" "$folder"
    done
    # shellcheck disable=SC2016
    printf '%s\0' examples/*/ tests/modules/*/ | xargs -0 -n 5 -P 4 --process-slot-var=slot sh -ec '
        target=$1 modules=$2 && shift 2
        [ "$slot" = 0 ] || export CARGO_TARGET_DIR="$target/modules-$slot"
        for folder; do
            "$target/debug/reprise" build "$folder" --out "$modules/$(basename "$folder").wasm" >/dev/null
        done' sh "$(realpath -m "$target")" "$test_modules"
}

build_planted() {
    cargo build --locked --profile planted -p reprise-sim --features planted --bin planted
}

# They are outside the workspace, and take its versions of whatever they share with it.
prepare_fuzz_targets() {
    have c++ || install_packages build-essential
    cp Cargo.lock fuzz/
}

check_fuzz_targets() {
    cargo fmt --manifest-path fuzz/Cargo.toml --check
    cargo clippy --quiet --manifest-path fuzz/Cargo.toml --all-targets --target-dir "$target/fuzz-lints" -- -D warnings
}

# The same seeds must leave the same trace in another process, built another way.
same_trace() {
    local seeds=(sim --seeds 0..40) plain optimised
    plain=$("$target/debug/reprise" "${seeds[@]}")
    optimised=$(planted "${seeds[@]}")
    [ "${plain##* }" = "${optimised##* }" ] || fail "the simulator's traces differ: $plain $optimised"
}

# One part's failure does not keep the others from running.
nightly() {
    local part parts=("$@") failed=()
    [ $# != 0 ] || parts=(model slow soak seeds planted chaos restores known-bugs fuzz advisories systems packages)
    for part in "${parts[@]}"; do
        declare -F "nightly_${part//-/_}" >/dev/null || fail "nightly has no part \`$part\`: see ./x help"
    done
    for part in "${parts[@]}"; do
        echo "== nightly: $part"
        # A subshell that is tested by `if` or `||` would go on after a failed command.
        set +e
        (set -e; "nightly_${part//-/_}")
        # shellcheck disable=SC2181
        [ $? = 0 ] || failed+=("$part")
        set -e
    done
    [ ${#failed[@]} = 0 ] || fail "these parts of nightly failed: ${failed[*]}"
    echo "No part of nightly failed: ${parts[*]}"
}

with_proptest='package(/^reprise-(query|sandbox|snapshot|store|types|wal|world)$/)'

# Each run has seeds that no earlier one had. A failure prints the command that repeats it.
nightly_seeds() {
    local first=$(($(date +%s) * 1000))
    prepare_nextest
    build_tests
    same_trace
    SCENARIO_SEEDS=${SCENARIO_SEEDS:-40} cargo nextest run --locked --workspace --test seeds every_directed_scenario
    RESTORE_SEEDS=$first..$((first + 30)) cargo nextest run --locked --workspace --test cluster restore_seeds
    REPRISE_FIRST_HISTORY=$first REPRISE_HISTORIES=20000 cargo nextest run --locked --workspace --test coins no_history
    PROPTEST_RNG_SEED=$first cargo nextest run --locked --workspace --filterset "$with_proptest"
    planted sim --seeds "$first..$((first + ${NIGHTLY_SEEDS:-20000}))"
}

nightly_chaos() {
    local kind status=0 witness=$target/witness-typescript.wasm
    prepare_known_bugs
    prepare_npm
    build --bin reprise-chaos
    "$target/release/reprise" build tests/modules/witness/typescript --out "$witness"
    for kind in "" --fleet --operator --machines --lives --matches "--module=$witness"; do
        "$target/release/reprise-chaos" --seconds "${NIGHTLY_CHAOS_SECONDS:-180}" --seed "$RANDOM" ${kind:+"$kind"} || status=1
    done
    return $status
}

# An operator's random histories on real nodes. A history's first line has its seed.
nightly_restores() {
    local first=$(($(date +%s) * 1000))
    prepare_known_bugs
    build
    seq "$first" $((first + ${NIGHTLY_RESTORE_HISTORIES:-24} - 1)) |
        REPRISE=$target/release/reprise PROJECT=$PWD xargs -n 1 -P $((($(nproc) + 3) / 4)) \
            python3 -B tests/known-bugs/operator-1/restore_histories.py
}

nightly_soak() {
    prepare_test_tools
    build_tests
    build_modules
    REPRISE_MODULES=$test_modules soak --all --count "${NIGHTLY_SOAK_RUNS:-5}"
}

nightly_slow() {
    prepare_nextest
    cargo nextest run --locked --workspace --profile slow
}

# This fetches the RustSec database from GitHub, and fails if it cannot.
nightly_advisories() {
    prepare_deny
    cargo deny --locked check advisories
}

# Follows the tutorial with the code that macOS gets, and then with that of Windows. Each is built here, from a
# copy in which the conditions that it does not meet are false. That checks our code, and not those systems.
nightly_systems() {
    local system copy=$target/systems/source
    local rewrite='s/target_os = "linux"/false/g'
    prepare_nextest
    prepare_clients
    prepare_packaging archive
    for system in macOS Windows; do
        echo "As on $system"
        rm -rf "$copy" && mkdir -p "$copy"
        # Biome would refuse to lint the repository if it found a second configuration inside.
        git ls-files -z --cached --others --exclude-standard ':!biome.json' | xargs -0 cp --parents -t "$copy"
        ln -s "$PWD/node_modules" "$copy"
        find "$copy"/crates/*/{src,Cargo.toml} -type f -exec sed -i -E "$rewrite" {} +
        (cd "$copy" && CARGO_TARGET_DIR=$(realpath -m ../target) \
            cargo nextest run --locked --workspace --test cluster the_archive_leads_through_the_tutorial)
        rewrite+='; /cfg|^ *unix =>/s/\bunix\b/false/g; s/(os|signal)::(unix|fd)/\1::absent/g'
    done
}

# `./x test` packages a debug binary, and neither builds every crate from its package nor installs from Git.
nightly_packages() {
    package
    cargo install --locked --debug --force --git "file://$PWD" --rev "$(git rev-parse HEAD)" --root "$target/installed" reprise-cli
    "$target/installed/bin/reprise" --version
}

nightly_fuzz() { fuzz all "${NIGHTLY_FUZZ_SECONDS:-60}"; }
nightly_known_bugs() { known_bugs; }
nightly_model() { model; }
nightly_planted() { planted; }

planted() {
    build_planted
    "$target/planted/planted" "$@"
}

known_bugs() {
    prepare_promtool
    prepare_clients
    prepare_analysts
    prepare_known_bugs
    exec tests/known-bugs/run "$@"
}

build() {
    RUSTC_WORKSPACE_WRAPPER=$PWD/bench/pgo/guide cargo build --locked --release --bin reprise "$@"
}

# The profile is committed, so a build takes one pass and no more tools. A function that has changed
# since, or another release of Rust, is compiled as if there were none.
profile() {
    local merge folder
    merge=llvm-profdata-$(rustc -vV | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
    folder=$(realpath -m "$target/instrumented")
    have "$merge" || install_packages "llvm-${merge##*-}"
    RUSTC_WORKSPACE_WRAPPER=$PWD/bench/pgo/instrument cargo build --locked --release --bin reprise --bin reprise-bench
    rm -rf "$folder"
    mkdir "$folder"
    mv "$target"/release/{reprise,reprise-bench} "$folder"
    bench/pgo/train "$folder"
    # Functions that never ran are left out, or they would be compiled for size.
    "$merge" merge --sparse --output bench/pgo/reprise.profdata "$folder"/*.profraw
    rm -r "$folder"
}

package() {
    prepare_packaging "$@"
    build
    [[ ${*:-cmake} != *cmake* ]] || cargo build --locked --release --package reprise-c
    rm -rf "$target/packages"
    packaging/package.sh "$target/release/reprise" "$target/packages" "$@"
    du -h "$target/packages"/*
}

bench() {
    build --bin reprise-bench
    exec "$target/release/reprise-bench" "$@"
}

chaos() {
    build --bin reprise-chaos
    exec "$target/release/reprise-chaos" "$@"
}

sim_modules() {
    exec cargo test --locked -p reprise-sim --test modules -- --ignored
}

# Another release of Clang or of the C library gives other bytes, which run just as well.
engine() {
    prepare_npm
    if ! have clang-19 wasm-ld-19 || [ ! -d /usr/include/wasm32-wasi ]; then
        install_packages clang-19 lld-19 libclang-rt-19-dev-wasm32 wasi-libc
    fi
    node sdk/typescript-module/engine/build.js "$@"
}

model() {
    exec cargo run --locked -p reprise-model -- "$@"
}

# Each job builds in a copy of the tree, so none may be sent to a shared target folder.
mutants() {
    have cargo-mutants || cargo install --locked cargo-mutants
    mkdir -p "$target"
    exec env -u CARGO_TARGET_DIR cargo mutants --package reprise-replication --profile mutants \
        --gitignore true --jobs 4 --timeout 60 --output "$target" "$@"
}

prepare_fuzzing() {
    prepare_fuzz_targets
    have cargo-fuzz || cargo install --locked cargo-fuzz
}

# Any sanitizer lets libFuzzer see allocations, and this one slows nothing down. Its search for leaks
# is turned off by the variable, since libFuzzer's own flag for that turns off the limit too.
# RUSTC_BOOTSTRAP lets the compiler that builds the product use a sanitizer, so no second one is needed.
fuzz() {
    local targets=${1:-all} seconds=${2:-60} name
    prepare_fuzzing
    cargo run --manifest-path fuzz/Cargo.toml --example seeds
    [ "$targets" = all ] && targets=$(cargo fuzz list)
    for name in $targets; do
        RUSTC_BOOTSTRAP=1 LSAN_OPTIONS=detect_leaks=0 cargo fuzz run --sanitizer leak --codegen-units 16 "$name" -- \
            -max_total_time="$seconds" -max_len=20000 -len_control=20 -timeout=30 \
            -malloc_limit_mb=64 -print_final_stats=1
    done
}

command=${1:-help}
shift || true
case $command in
    build) prepare; build "$@" ;;
    package) prepare; package "$@" ;;
    profile) prepare; profile ;;
    check) prepare; check "$@" ;;
    test) prepare; test_all "$@" ;;
    soak) prepare; soak "$@" ;;
    nightly) prepare; nightly "$@" ;;
    known-bugs) prepare; known_bugs "$@" ;;
    planted) prepare; planted "$@" ;;
    sim-modules) prepare; sim_modules ;;
    engine) prepare; engine "$@" ;;
    model) prepare; model "$@" ;;
    mutants) prepare; mutants "$@" ;;
    chaos) prepare; chaos "$@" ;;
    fuzz) prepare; fuzz "$@" ;;
    demo) prepare; bench demo "$@" ;;
    bench) prepare; bench "$@" ;;
    help | -h | --help) usage ;;
    *) usage >&2; exit 2 ;;
esac
