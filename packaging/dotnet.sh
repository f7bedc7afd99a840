#!/usr/bin/env bash
# Runs the .NET SDK that `./x` installs, so that it reports nothing and looks for no update.
export DOTNET_CLI_TELEMETRY_OPTOUT=1 DOTNET_CLI_WORKLOAD_UPDATE_NOTIFY_DISABLE=1 DOTNET_NOLOGO=1
export DOTNET_GENERATE_ASPNET_CERTIFICATE=false DOTNET_SYSTEM_GLOBALIZATION_INVARIANT=1
export DOTNET_SKIP_WORKLOAD_INTEGRITY_CHECK=1 NuGetAudit=false
target=$(cd "$(dirname "$0")/.." && realpath -m "${CARGO_TARGET_DIR:-target}")
exec "$target/tools/dotnet/lib/dotnet/dotnet" "$@"
