#!/bin/sh
# Builds nexmoor-device for 64-bit ARM Linux and starts it under emulation. Arguments are passed to cargo.
# It needs `rustup target add aarch64-unknown-linux-gnu` and Debian's gcc-aarch64-linux-gnu and qemu-user.
set -eu
cd "$(dirname "$0")/.."
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_LINKER=aarch64-linux-gnu-gcc
export CARGO_TARGET_AARCH64_UNKNOWN_LINUX_GNU_RUNNER="qemu-aarch64 -L /usr/aarch64-linux-gnu"
export CC_aarch64_unknown_linux_gnu=aarch64-linux-gnu-gcc
cargo run --profile device --no-default-features --features device --bin nexmoor-device \
  --target aarch64-unknown-linux-gnu "$@" -- --version
