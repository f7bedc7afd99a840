#!/usr/bin/env bash
# Makes what a user installs, around a binary that is already built. It publishes nothing.
#
#   package.sh BINARY OUT [KIND...]    KIND is archive, deb, npm, crates, nuget, unity or cmake. The default is all.
#
# The client for C must have been built too, in the same profile. Cargo builds each crate from its package, unless REPRISE_VERIFY_CRATES is `no`.
set -euo pipefail
shopt -s inherit_errexit
umask 022

binary=$(realpath "$1")
out=$(realpath -m "$2")
kinds=("${@:3}")
[ ${#kinds[@]} != 0 ] || kinds=(archive deb npm crates nuget unity cmake)
cd "$(dirname "$0")/.."

version=$(sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
# Every file in a package has this date, so that the same binary gives the same archives.
export SOURCE_DATE_EPOCH=${SOURCE_DATE_EPOCH:-$(git log -1 --format=%ct 2>/dev/null || date +%s)}

# Usage: tarball FILE FOLDER
tarball() {
    tar --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$SOURCE_DATE_EPOCH" \
        -C "$(dirname "$2")" -c "$(basename "$2")" | gzip --no-name >"$out/$1"
}

# The name and version of each crate that these packages need, themselves included.
needed_crates() {
    cargo tree --quiet --locked --edges normal --prefix none "${@/#/--package=}" | cut -d' ' -f1,2 | sort -u
}

# Usage: notices CRATE [MORE_TEXT]. Most licences ask that a binary carry their text.
notices() {
    local crate licence folder
    echo "Reprise includes the following software."
    cat "${2:-/dev/null}"
    cargo metadata --quiet --locked --format-version 1 --filter-platform "$(rustc --print host-tuple)" |
        jq --raw-output --rawfile needed <(needed_crates "$1") '
            .packages[] | select(.source) | "\(.name) v\(.version)" as $crate
            | select($crate | IN($needed | split("\n")[]))
            | [$crate, .license // "see its text", (.manifest_path | rtrimstr("Cargo.toml"))] | @tsv' |
        while IFS=$'\t' read -r crate licence folder; do
            printf '\n==== %s: %s ====\n\n' "$crate" "$licence"
            find "$folder" -maxdepth 1 -type f -iregex '.*/\(licen[cs]e\|notice\|copying\)[^/]*' -print0 |
                sort -z | xargs -0r cat
        done
}

# Usage: install_command BIN_FOLDER LICENCE_FOLDER
install_command() {
    if [ ! -e "$work/reprise" ]; then
        strip -o "$work/reprise" "$binary"
        notices reprise-cli sdk/typescript-module/NOTICE >"$work/NOTICE"
    fi
    install -D -t "$1" "$work/reprise"
    install -D -m 644 -t "$2" LICENSE "$work/NOTICE"
}

# A checkout from which someone has deployed may have their secrets among the manifests.
install_manual() {
    find README.md CHANGELOG.md deploy docs -type f -regextype egrep \
        -regex '.*(\.(md|jpg|png|svg|toml|ya?ml|service|gitignore)|Containerfile)' \
        -exec cp --parents --no-preserve=mode -t "$1" {} +
    # The page of recipes only points at these.
    cp --parents --no-preserve=mode -t "$1" examples/recipes/{src/*.ts,client/*.js}
}

package_archive() {
    local root
    root=$work/reprise-$version-linux-$(uname -m)
    install_command "$root" "$root"
    install_manual "$root"
    tarball "$(basename "$root").tar.gz" "$root"
}

package_deb() {
    local root=$work/debian/reprise
    local share=$root/usr/share
    install_command "$root/usr/bin" "$share/doc/reprise"
    mv "$share/doc/reprise/"{LICENSE,copyright}
    install_manual "$share/doc/reprise"
    mkdir -p "$root/usr/lib/systemd/system" "$share/"{bash-completion/completions,zsh/vendor-completions}
    sed 's|/usr/local/bin/|/usr/bin/|' deploy/reprise.service >"$root/usr/lib/systemd/system/reprise.service"
    "$binary" completions bash >"$share/bash-completion/completions/reprise"
    "$binary" completions zsh >"$share/zsh/vendor-completions/_reprise"

    install -D -t "$root/DEBIAN" packaging/debian/{postinst,prerm}
    touch "$work/debian/control"
    {
        cat packaging/debian/control
        echo "Version: $version"
        echo "Architecture: $(dpkg --print-architecture)"
        echo "Installed-Size: $(du -sk --apparent-size "$root/usr" | cut -f1)"
        (cd "$work" && dpkg-shlibdeps -O "$root/usr/bin/reprise") | sed 's/^shlibs:Depends=/Depends: passwd, /'
    } >"$root/DEBIAN/control"
    dpkg-deb --root-owner-group -Zgzip -z6 --build "$root" "$out" >/dev/null
}

# Usage: npm_pack NAME [MORE_FIELDS], once the package's files are in "$work/NAME".
npm_pack() {
    jq --arg version "$version" --argjson more "${2:-null}" '. + {$version, license: "Apache-2.0"} + $more' \
        "packaging/npm/$1.json" >"$work/$1/package.json"
    jq --raw-output '"# \(.name)\n\n\(.description)."' "$work/$1/package.json" >"$work/$1/README.md"
    cp LICENSE "$work/$1"
    (cd "$work/$1" && npm pack --loglevel error --pack-destination "$out" >/dev/null)
}

package_npm() {
    install_command "$work/cli/bin" "$work/cli"
    npm_pack cli "$(node --print 'JSON.stringify({ cpu: [process.arch] })')"

    install -D -m 644 -t "$work/client" sdk/typescript/dist/*
    node_modules/.bin/tsc -p sdk/typescript/react --noEmit false --declaration --outDir "$work/client/react"
    npm_pack client

    install -D -m 644 -t "$work/module/src" sdk/typescript-module/src/*
    npm_pack module
}

package_crates() {
    local names options=()
    names=$(needed_crates reprise-{module,testing,client} | grep -o '^reprise-[a-z-]*')
    readarray -t names <<<"$names"
    [ "${REPRISE_VERIFY_CRATES:-}" != no ] || options=(--no-verify --exclude-lockfile)
    cargo package --quiet --locked --allow-dirty --target-dir "$work/crates" "${options[@]}" "${names[@]/#/--package=}"
    cp "$work"/crates/package/*.crate "$out"
}

package_nuget() {
    cp -r sdk/csharp "$work/csharp"
    DOTNET_CLI_HOME=$work packaging/dotnet.sh pack "$work/csharp" --verbosity quiet --disable-build-servers \
        --source "$work/csharp" -p:Version="$version" --output "$out"
}

# Unity ignores any file of a package that has no `.meta`, and a file's id must be the same in every release.
package_unity() {
    local root=$work/unity/package path
    mkdir -p "$root"
    cp -r sdk/csharp/src "$root/Runtime"
    cp packaging/unity/Reprise.Client.asmdef "$root/Runtime"
    cp LICENSE "$root/LICENSE.md"
    jq --arg version "$version" '. + {$version}' packaging/unity/manifest.json >"$root/package.json"
    find "$root" -mindepth 1 -not -name '*.meta' -printf '%P\n' | while read -r path; do
        printf 'fileFormatVersion: 2\nguid: %.32s\n' "$(sha256sum <<<"com.reprise.client/$path")" >"$root/$path.meta"
        [ ! -d "$root/$path" ] || echo 'folderAsset: yes' >>"$root/$path.meta"
    done
    tarball "com.reprise.client-$version.tgz" "$root"
}

package_cmake() {
    local root
    root=$work/libreprise-$version-linux-$(uname -m)
    mkdir -p "$root/lib/cmake/Reprise"
    strip -o "$root/lib/libreprise_c.so" "$(dirname "$binary")/deps/libreprise_c.so"
    cp -r --no-preserve=mode sdk/c/{include,example,README.md} LICENSE "$root"
    cp --no-preserve=mode sdk/c/cmake/* "$root/lib/cmake/Reprise"
    sed -i "s/@VERSION@/$version/" "$root"/lib/cmake/Reprise/*
    notices reprise-c >"$root/NOTICE"
    tarball "$(basename "$root").tar.gz" "$root"
}

for kind in "${kinds[@]}"; do
    declare -F "package_$kind" >/dev/null && continue
    echo "there is no package \`$kind\`; choose from archive, deb, npm, crates, nuget, unity and cmake" >&2
    exit 2
done
mkdir -p "$out"
for kind in "${kinds[@]}"; do
    "package_$kind"
done
