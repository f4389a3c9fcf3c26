#!/usr/bin/env bash
# Builds the bridge and runs it with the given arguments. It needs ns-3 3.37: on Debian 12, g++ and libns3-dev.
set -euo pipefail
repository="$(cd "$(dirname "$0")/../.." && pwd)"
program="$repository/target/ns3-channel"

mkdir -p "$repository/target"
g++ -O2 -std=c++17 "$repository/benchmarks/ns3/channel.cc" -o "$program" \
  -lns3-{core,network,mobility,propagation,spectrum,lr-wpan}
exec cargo run --release --quiet --manifest-path "$repository/Cargo.toml" -p ns3-bridge -- --program "$program" "$@"
