#!/bin/sh
# Checks the format and lint of every Python file. With --write, formats them first.
set -eu
cd "$(dirname "$0")/.."

if ! { command -v black && command -v flake8; } >/dev/null && [ "${CI:-}" != true ]; then
  echo "SKIPPED: linting the Python files needs black and flake8" >&2
  exit 0
fi
folders="checker/record checker/upgrade config/suites examples"
mode="--check --diff"
[ "${1:-}" != --write ] || mode=
# shellcheck disable=SC2086 # lists of words
black --quiet --line-length=100 $mode $folders
# Black overrules E203 and W503, which are about spaces and line breaks.
# shellcheck disable=SC2086
flake8 --max-line-length=100 --extend-ignore=E203,W503 $folders
