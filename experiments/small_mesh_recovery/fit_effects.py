"""Estimate the effect of each switch from the `F SEED MASK SECONDS` lines in the files that are given as arguments."""

import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

MAX_TIME_S = 50.0


def main() -> None:
    runs_by_seed: dict[str, list[tuple[int, float]]] = defaultdict(list)
    for path in sys.argv[1:]:
        for line in Path(path).read_text().splitlines():
            if line.startswith("F "):
                _, seed, mask, time_s = line.split()
                runs_by_seed[seed].append((int(mask), min(float(time_s), MAX_TIME_S)))
    pairs = [runs for runs in runs_by_seed.values() if len(runs) == 2]
    bits = [bit for bit in range(62) if any((first[0] ^ second[0]) >> bit & 1 for first, second in pairs)]
    design = np.array(
        [[(first[0] >> bit & 1) - (second[0] >> bit & 1) for bit in bits] for first, second in pairs]
    )
    differences_s = np.array([first[1] - second[1] for first, second in pairs])
    effects_s = np.linalg.lstsq(design, differences_s, rcond=None)[0]
    variance = np.sum((differences_s - design @ effects_s) ** 2) / (len(pairs) - len(bits))
    errors_s = np.sqrt(variance * np.diag(np.linalg.inv(design.T @ design)))
    for bit, effect_s, error_s in zip(bits, effects_s, errors_s, strict=True):
        print(f"bit {bit}: {effect_s:+.2f} s, standard error {error_s:.2f} s")


if __name__ == "__main__":
    main()
