#!/usr/bin/env bash
# Runs every test. It needs Rust and Python 3.11; the dashboard's browser test also needs Node.js 20 and Chromium.
# The MQTT tests need mosquitto, its clients and openssl, and are skipped without mosquitto unless CI is set.
# So is the test of the alert rules without promtool.
# With --quick, it runs only the Rust unit tests, the model checks, the planner and the scripted schedules.
set -euo pipefail
cd "$(dirname "$0")"

if [ "$*" = --quick ]; then
  cargo test --locked --workspace --lib --test model_checking --test planner --test wire_formats
  exec cargo test --locked --workspace --test simulation schedules::
elif [ $# -gt 0 ]; then
  echo "usage: $0 [--quick]" >&2
  exit 2
fi

python/check.sh
# The audit and the browser test mostly wait, so they run at once.
cargo build --locked --package nexmoor
(cd audit && exec ../target/python/bin/python -m nexmoor_audit --short --phase valves --devices 12 --binary ../target/debug/nexmoor) &
audit_process=$!
trap 'kill "$audit_process"' EXIT
if command -v "${CHROMIUM:-chromium}" >/dev/null && command -v npm >/dev/null; then
  crates/nexmoor-dashboard/browser-test/run.sh
elif [ -n "${CI:-}" ]; then
  echo "error: the browser test needs chromium and npm" >&2
  exit 1
else
  echo "skipping the browser test: chromium or npm is not installed" >&2
fi
trap - EXIT
wait "$audit_process"
# nextest runs all test binaries at once, which takes half the time.
if command -v cargo-nextest >/dev/null; then
  cargo nextest run --locked --workspace --no-fail-fast --status-level slow
  cargo test --locked --workspace --doc
else
  cargo test --locked --workspace
fi
