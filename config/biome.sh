#!/bin/sh
# Checks the format and lint of the map page's files, and the TypeScript test. With --write, fixes what it can.
set -eu
cd "$(dirname "$0")/.."

if ! command -v npx >/dev/null && [ "${CI:-}" != true ]; then
  echo "SKIPPED: linting the map page needs npx, which comes with Node.js" >&2
  exit 0
fi
exec npx --yes @biomejs/biome@2.6.12 check --config-path=config/biome.json --error-on-warnings \
  "$@" gateway/src/main/resources/throng/gateway/map openapi/src/test/typescript/ask.mts
