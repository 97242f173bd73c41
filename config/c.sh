#!/bin/sh
# Checks the format and lint of the tests' one C file.
set -eu
cd "$(dirname "$0")/.."

if ! { command -v clang-format && command -v gcc; } >/dev/null && [ "${CI:-}" != true ]; then
  echo "SKIPPED: linting the C file needs clang-format and gcc" >&2
  exit 0
fi
file=cli/src/test/c/synced.c
clang-format --dry-run --Werror --style='{ColumnLimit: 100}' $file
gcc -fsyntax-only -Wall -Wextra -Wpedantic -Werror $file
