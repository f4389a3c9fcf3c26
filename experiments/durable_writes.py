"""Times the ways to replace a small state durably that journal/decisions/storage.md compares.

Usage: python3 experiments/durable_writes.py DIRECTORY_ON_THE_DISK_TO_MEASURE
"""

import os
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

STATE_BYTES = 300
WRITE_COUNT = 2000


def write_synced(path: Path, content: bytes, flags: int = 0) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | flags)
    os.write(descriptor, content)
    os.fdatasync(descriptor)
    os.close(descriptor)


def replace_by_rename(directory: Path, index: int, state: bytes) -> None:
    write_synced(directory / "temporary", state)
    os.rename(directory / "temporary", directory / "state")
    descriptor = os.open(directory, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def append_to_log(directory: Path, index: int, state: bytes) -> None:
    write_synced(directory / "log", state, os.O_APPEND)


def alternate_slots(directory: Path, index: int, state: bytes) -> None:
    write_synced(directory / f"single.{index % 2}", state.ljust(4096))


def write_both_slots(directory: Path, index: int, state: bytes) -> None:
    for slot in range(2):
        write_synced(directory / f"mirror.{slot}", state.ljust(4096))


def alternate_slots_with_two_copies(directory: Path, index: int, state: bytes) -> None:
    write_synced(directory / f"double.{index % 2}", state.ljust(4096) * 2)


METHODS: list[Callable[[Path, int, bytes], None]] = [
    replace_by_rename,
    append_to_log,
    alternate_slots,
    write_both_slots,
    alternate_slots_with_two_copies,
]


def main() -> None:
    durations_ms: dict[str, list[float]] = {method.__name__: [] for method in METHODS}
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as directory:
        # The methods take turns, so that other load on the disk affects them equally.
        for index in range(WRITE_COUNT):
            for method in METHODS:
                state = os.urandom(STATE_BYTES)
                start = time.perf_counter()
                method(Path(directory), index, state)
                durations_ms[method.__name__].append(1e3 * (time.perf_counter() - start))
    for name, samples in durations_ms.items():
        percentiles = statistics.quantiles(samples, n=100)
        print(f"{name:32} p50 {percentiles[49]:.3f} ms  p99 {percentiles[98]:.3f} ms")


if __name__ == "__main__":
    main()
