#!/bin/bash
# Builds the versions of the module, their bindings and the three players into the folder $1. Cargo works in $KEPT.
set -euo pipefail
lab=$(dirname "$(realpath "$0")") project=$(realpath "$PROJECT")
mkdir -p "$1/module/src" "$1/rust/src" && cd "$1"
export CARGO_TARGET_DIR=$KEPT/players
cat > module/Cargo.toml <<END
package = { name = "probe", edition = "2024" }
dependencies = { reprise-module = { path = "$project/sdk/module" } }
workspace = {}
END
cp "$project/Cargo.lock" module/
for version in first key wide short float signed; do
  awk -v v="$version" '/^\/\// || (!(/\/\/\+/ && !index($0, "//+" v)) && !index($0, "//-" v))' "$lab/module.rs" > module/src/lib.rs
  "$REPRISE" build module --out "$version.wasm" > /dev/null
done
"$REPRISE" generate first.wasm --language typescript --out ts > /dev/null
echo '{"type": "module"}' > ts/package.json
cp "$lab/player.mjs" .
"$REPRISE" generate first.wasm --language csharp --namespace Probe --out cs > /dev/null
mcs -out:Player.exe -recurse:'cs/*.cs' "$lab/Player.cs"
"$REPRISE" generate first.wasm --language rust --out rust/src > /dev/null
cp "$lab/player.rs" rust/src/main.rs
cat > rust/Cargo.toml <<END
package = { name = "player", edition = "2024" }
workspace = {}
profile.dev.debug = false
[dependencies]
reprise-client = { path = "$project/sdk/client" }
tokio = { version = "1", features = ["full"] }
END
[ -f rust/Cargo.lock ] || cp "$project/Cargo.lock" rust/
cargo build --quiet --manifest-path rust/Cargo.toml
cp "$CARGO_TARGET_DIR/debug/player" .
