#!/usr/bin/env bash
# Builds the player beside the bindings in the given folder, and checks that they and the client use
# nothing outside .NET Standard 2.0.
set -euo pipefail
player=$(realpath "$(dirname "$0")/Player.cs")
cd "$1"

# .NET Framework 4.6.1 is the oldest that implements the standard, so it lacks every later member.
mcs -sdk:4.6.1 -langversion:7 -warnaserror -target:library -out:Bindings.dll -recurse:'*.cs'
mcs -sdk:4.6.1 -langversion:7 -warnaserror -reference:Bindings.dll -out:Player.exe "$player"

# It has more types than the standard, whose own list is in the facade that came with 4.7.1.
facade=$(dirname "$(command -v mcs)")/../lib/mono/4.7.1-api/Facades/netstandard.dll
used=$(monodis --typeref Bindings.dll | sed -n 's/^[0-9]*: \[[^]]*\]\([^/]*\).*/\1/p' | sort -u)
standard=$(monodis --exported "$facade" | cut -d' ' -f2 | sort -u)
foreign=$(comm -23 <(echo "$used") <(echo "$standard"))
if [ -z "$used" ] || [ -n "$foreign" ]; then
    echo "not in .NET Standard 2.0: $foreign" >&2
    exit 1
fi
