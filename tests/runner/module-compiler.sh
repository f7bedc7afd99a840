#!/bin/sh
# Builds one small module, unless the tests have been given theirs. That installs whatever a build of any module needs.
reprise=${CARGO_TARGET_DIR:-target}/debug/reprise
if [ -z "$REPRISE_MODULES" ] && [ -x "$reprise" ]; then
    exec "$reprise" build tests/modules/echo --out "$reprise-echo.wasm"
fi
