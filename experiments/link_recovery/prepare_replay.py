"""prepare_replay.py LOG START_S END_S FIRST_S LAST_S: converts a frame log into the hops that the test `replay` sends.

It keeps the delivered messages that were queued between START_S and END_S of the log, and between FIRST_S and LAST_S
of a cycle. Each output line has the index of the hop whose arrival caused this one or -1, the delay in microseconds,
the sender, the receiver, the priority and the size.
"""

import bisect
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

FIRST_CYCLE_S, PERIOD_S = 60, 300
MAX_FRAME_MESSAGE_BYTES = 1150


@dataclass
class Hop:
    sender: str
    receiver: str
    queue_time: int
    priority: int
    byte_count: int
    arrival_time: int = 0


def read_hops(path: Path, end_time: float) -> list[Hop]:
    """Return each message of the log. A restarted device's clock is replaced by the latest time of any device."""
    latest_time = 0
    frames: dict[tuple[str, ...], list[Hop]] = {}
    hops: dict[tuple[str, ...], Hop] = {}
    for fields in map(str.split, path.read_text().splitlines()[:-1]):
        device_time, key = int(fields[1]), tuple(fields[2:5])
        latest_time = max(latest_time, device_time)
        time = device_time if latest_time - device_time < 2e5 else latest_time
        if latest_time > end_time:
            break
        if fields[0] == "S":
            frames[key] = []
        elif fields[0] == "W":
            hop = Hop(
                fields[2], fields[3], time - device_time + int(fields[8]), int(fields[6]), int(fields[7])
            )
            frames[key].append(hops.setdefault((fields[2], fields[3], fields[5], fields[8]), hop))
        else:
            for hop in frames.pop(key, []):
                is_fragment = hop.byte_count > MAX_FRAME_MESSAGE_BYTES and time - hop.arrival_time < 1e6
                if not hop.arrival_time or is_fragment:
                    hop.arrival_time = time
    return [hop for hop in hops.values() if hop.arrival_time and hop.arrival_time - hop.queue_time < 15e6]


def find_cause(hops: list[Hop], index: int, arrivals: list[tuple[int, int]]) -> int:
    """Return the most similar hop that reached the sender in the 25 ms before hop `index`, or -1."""
    hop = hops[index]
    start, end = (bisect.bisect_left(arrivals, (hop.queue_time + offset, 0)) for offset in (-25_000, 1))
    differences = [
        (abs(hops[other].byte_count - hop.byte_count), hops[other].priority != hop.priority, other)
        for _, other in arrivals[start:end]
        if other < index
    ]
    if not differences:
        return -1
    size_difference, has_other_priority, other = min(differences, key=lambda entry: entry[0] + 50 * entry[1])
    return -1 if has_other_priority and size_difference > max(40, 0.3 * hop.byte_count) else other


def main() -> None:
    start_s, end_s, first_s, last_s = map(float, sys.argv[2:6])
    hops = [
        hop
        for hop in read_hops(Path(sys.argv[1]), end_s * 1e6)
        if hop.queue_time > start_s * 1e6
        and first_s < (hop.queue_time / 1e6 - FIRST_CYCLE_S) % PERIOD_S < last_s
    ]
    hops.sort(key=lambda hop: hop.queue_time)
    arrivals: dict[str, list[tuple[int, int]]] = defaultdict(list)
    for index, hop in enumerate(hops):
        bisect.insort(arrivals[hop.receiver], (hop.arrival_time, index))
    for index, hop in enumerate(hops):
        cause = find_cause(hops, index, arrivals[hop.sender])
        delay = hop.queue_time - (int(start_s * 1e6) if cause < 0 else hops[cause].arrival_time)
        print(cause, max(0, delay), hop.sender, hop.receiver, hop.priority, hop.byte_count)


if __name__ == "__main__":
    main()
