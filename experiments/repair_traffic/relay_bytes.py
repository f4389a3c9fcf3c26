"""Print what the busiest devices send in one cycle of a `nexmoor simulate --trace-file`, by kind and by time."""

import argparse
from collections import Counter, defaultdict
from pathlib import Path

DEVICE_COUNT = 15
INTERVAL_S = 30


def format_kinds(byte_counts: Counter[str], kind_count: int) -> str:
    """Return the total and the `kind_count` largest kinds, in kB for each of the busiest devices."""
    kinds = [("total", byte_counts.total()), *byte_counts.most_common(kind_count)]
    return "; ".join(f"{kind} {byte_count / DEVICE_COUNT / 1000:.1f}" for kind, byte_count in kinds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace_file", type=Path)
    parser.add_argument("cycle")
    options = parser.parse_args()
    with options.trace_file.open() as file:
        rows = [line.split("\t") for line in file if line.startswith(f"{options.cycle}\t")]
    rows = [row for row in rows if row[3] in ("send", "relay")]
    device_bytes: Counter[str] = Counter()
    for row in rows:
        device_bytes[row[2]] += int(row[6])
    busiest = dict(device_bytes.most_common(DEVICE_COUNT))
    intervals: defaultdict[int, Counter[str]] = defaultdict(Counter)
    for row in rows:
        if row[2] in busiest:
            intervals[int(float(row[1]) // INTERVAL_S * INTERVAL_S)][row[4]] += int(row[6])
    for start_s, byte_counts in sorted(intervals.items()):
        print(f"from {start_s} s: {format_kinds(byte_counts, 8)}")
    print(f"cycle: {format_kinds(sum(intervals.values(), Counter()), 16)}")


if __name__ == "__main__":
    main()
