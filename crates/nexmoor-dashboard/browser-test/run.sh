#!/bin/sh
# Tests the dashboard in headless Chromium. It needs Node.js 20, and `chromium` on PATH or in CHROMIUM.
# NEXMOOR names the binary to test; without it, one is built. Screenshots go to SCREENSHOT_DIRECTORY.
set -eu
cd "$(dirname "$0")"
target_directory=${CARGO_TARGET_DIR:-$(cd ../../.. && pwd)/target}
CHROMIUM=${CHROMIUM:-$(command -v chromium)} || { echo "error: chromium is not on PATH; install it or set CHROMIUM" >&2; exit 1; }
[ -n "${NEXMOOR:-}" ] || cargo build --quiet --package nexmoor
export CHROMIUM NEXMOOR="${NEXMOOR:-$target_directory/debug/nexmoor}"
export SCREENSHOT_DIRECTORY="${SCREENSHOT_DIRECTORY:-$target_directory/dashboard-screenshots}"
[ -d node_modules/playwright-core ] || npm ci --silent
exec node --test --test-concurrency=2 "$@" replay.test.js cluster.test.js ledger.test.js states.test.js figures.test.js
