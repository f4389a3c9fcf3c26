#!/bin/sh
# Builds the wheel, installs it in a virtual environment, and runs the linters and the tests against it.
set -eu
cd "$(dirname "$0")"
environment=../target/python
python3 -m venv "$environment"
MATURIN_PEP517_ARGS="--profile dev" "$environment/bin/pip" install --quiet '.[test]'
"$environment/bin/ruff" check
"$environment/bin/ruff" format --check
"$environment/bin/mypy"
# A worker starts whole meshes, so it gets 4 cores. With fewer, the count is 0 and the tests run in sequence.
env -u NEXMOOR_BINARY OMP_NUM_THREADS=1 "$environment/bin/pytest" -q --numprocesses=$(($(nproc) / 4)) "$@"
