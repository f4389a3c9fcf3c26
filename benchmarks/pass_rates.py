"""Runs simulator tests on several random streams of the radio, and prints how many of them each test passes.

Usage: python benchmarks/pass_rates.py TEST_BINARY FILTER... [--streams 12] [--jobs 4]
`cargo test -p nexmoor-testbed --test simulation --no-run` prints the path of the binary.
"""

import argparse
import os
import re
import subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor


def run_tests(binary: str, filters: list[str], stream_index: int) -> list[tuple[str, str]]:
    """Returns the name and the result, `ok` or `FAILED`, of each test that matches one of `filters`."""
    environment = {**os.environ, "NEXMOOR_RADIO_STREAM": str(stream_index)}
    process = subprocess.run([binary, *filters], env=environment, capture_output=True, text=True, check=False)
    return re.findall(r"^test (\S+).* \.\.\. (ok|FAILED)$", process.stdout, re.MULTILINE)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("filters", nargs="+")
    parser.add_argument("--streams", type=int, default=12)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    os.environ["RUST_TEST_THREADS"] = "1"
    failed_streams: dict[str, list[int]] = defaultdict(list)
    with ThreadPoolExecutor(options.jobs) as pool:
        runs = pool.map(
            lambda index: run_tests(options.binary, options.filters, index), range(options.streams)
        )
        for stream_index, results in enumerate(runs):
            for name, result in results:
                failed_streams[name] += [stream_index] * (result != "ok")
    for name, indexes in sorted(failed_streams.items()):
        print(f"{options.streams - len(indexes):3} of {options.streams}  {name}  failed streams: {indexes}")


if __name__ == "__main__":
    main()
