"""The ledger holds every binding round and bills each report once, and each binding round charges a balance once."""

from collections import defaultdict
from collections.abc import Iterator

from ..analysis import Analysis

#: A balance is rounded down to 1e-6, and the export prints rounded volumes.
VOLUME_ERROR = 1e-5
TOLERANCE = 1e-6


def check_ledger_rounds(analysis: Analysis) -> Iterator[str]:
    """`verify` accepts the ledger, which has each binding round and share that a device has offered."""
    if not (ledger := analysis.record.ledger):
        return
    if ledger.failures:
        yield f"verify reports {ledger.failures}"
    for (cycle, device), (number, share) in analysis.list_binding_shares().items():
        allocated = ledger.get_volume(cycle, device, "allocated")
        if ledger.rounds.get(cycle) != number:
            yield f"cycle {cycle}: the ledger has round {ledger.rounds.get(cycle)}; expected {number}"
        elif abs(allocated - share) > VOLUME_ERROR:
            yield f"cycle {cycle}, device {device}: allocated is {allocated}; the binding answer was {share}"


def check_billed_volumes(analysis: Analysis) -> Iterator[str]:
    """A stored report is billed once, unless its disk is lost. `unconfirmed` covers the rest of each grant."""
    record = analysis.record
    if not (ledger := record.ledger):
        return
    #: For each device, `claim_id` and volume that an agent may have stored: whether it must be billed.
    reports: dict[int, dict[tuple[str, float], bool]] = defaultdict(dict)
    volumes = {grant.reply["claim_id"]: grant.reply["granted"] for grant in analysis.list_grants()}
    for report in reversed(record.list_exchanges("delivery")):
        key = (report.request["body"]["claim_id"], report.request["body"]["delivered"])
        if report.status in (200, 503, None) and not report.reply.get("is_refused"):
            is_required = report.status == 200 and not record.has_lost_disk(report.device, report.start_s)
            reports[report.device][key] = reports[report.device].get(key) or is_required
            volumes[key[0]] = key[1]
    for device in analysis.deployment.devices:
        billed = sum(row["delivered"] for (_, other), row in ledger.volumes.items() if other == device)
        minimum = sum(volume for (_, volume), is_required in reports[device].items() if is_required)
        maximum = sum(volume for _, volume in reports[device])
        if not minimum - VOLUME_ERROR <= billed <= maximum + VOLUME_ERROR:
            yield f"device {device}: delivered sums to {billed}; expected {minimum} to {maximum}"
    for grant in analysis.list_grants():
        cycle, volume = grant.reply["cycle"], min(volumes[grant.reply["claim_id"]], grant.reply["granted"])
        bound = sum(ledger.get_volume(cycle, grant.device, column) for column in ("delivered", "unconfirmed"))
        if bound < volume - VOLUME_ERROR:
            yield f"cycle {cycle}, device {grant.device}: delivered plus unconfirmed is {bound}, below {volume}"


def check_balances(analysis: Analysis) -> Iterator[str]:
    """A round's balance is the allotment minus the shares of all earlier binding rounds, whatever failed."""
    if not (ledger := analysis.record.ledger):
        return
    deployment = analysis.deployment
    for number, balances in analysis.balances.items():
        for farm, allotment in deployment.allotments.items():
            usage = sum(
                row["allocated"]
                for (cycle, device), row in ledger.volumes.items()
                if deployment.get_farm(device) == farm and ledger.rounds.get(cycle, number) < number
            )
            if abs(balances[farm] - (allotment - usage)) > VOLUME_ERROR + TOLERANCE * usage:
                yield f"round {number}: the balance of {farm} is {balances[farm]}; expected {allotment - usage}"
