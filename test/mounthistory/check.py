"""Checks the events of load.py against each other and against the final files. Exits with 1 on a violation."""

import argparse
import contextlib
import json
import re
import sqlite3
import sys
from collections import Counter, defaultdict, deque
from collections.abc import Iterator
from pathlib import Path

from events import SLOT_SIZE, Event, decode_slot

Events = dict[str, Event]
Violations = Iterator[tuple[str, object]]  # the rule and its evidence


def read_events(record_directory: Path) -> Events:
    """Returns the events by ID, in the order of their start."""
    events = [json.loads(line) for path in record_directory.glob("*.events") for line in path.read_text().splitlines()]
    return {event["id"]: event for event in sorted(events, key=lambda event: float(event["start"]))}


def check_register(group: list[Event], final_value: str) -> Violations:
    """Requires that each acknowledged update is in the chain of previous values that ends in final_value."""
    previous_values = {event["id"]: event["previous"] for event in group if "previous" in event}
    chain = [final_value]
    while chain[-1] in previous_values:
        chain.append(previous_values.pop(chain[-1]))
    if chain[-1]:
        yield "final value has no origin", (group[0]["name"], chain[-1])
    positions = {identifier: index for index, identifier in enumerate(reversed(chain))}
    updates = [event for event in group if "acknowledged" in event and not event.get("is_read")]
    for event in updates:
        if event["id"] not in positions:
            yield "lost update", event
    pending_updates = deque(sorted(updates, key=lambda event: event["acknowledged"]))
    minimum_position = 0
    for event in group:
        while pending_updates and pending_updates[0]["acknowledged"] < event["start"]:
            minimum_position = max(minimum_position, positions.get(pending_updates.popleft()["id"], 0))
        if "previous" in event and event["previous"] not in positions:
            yield "read of an uncommitted value", event
        elif "previous" in event and positions[event["previous"]] < minimum_position:
            yield "stale read", event
        if event["id"] in positions and event.get("error") == "EBUSY" and "acknowledged" not in event:
            yield "refused write took effect", event


def check_appends(group: list[Event], path: Path, record_directory: Path) -> Violations:
    events = {event["id"]: event for event in group}
    line_counts: Counter[str] = Counter()
    last_sequence_numbers: dict[str, int] = {}
    for line in path.read_text("latin1").splitlines(keepends=True):
        match = re.fullmatch(r"<(\S+) x*>\n", line)
        if not match or match[1] not in events:
            yield "torn or unknown append", line[:100]
            continue
        line_counts[match[1]] += 1
        open_id, sequence_number = events[match[1]]["open_id"], int(match[1].rsplit(".", 1)[1])
        if sequence_number < last_sequence_numbers.get(open_id, 0):
            yield "reordered append", events[match[1]]
        last_sequence_numbers[open_id] = sequence_number
    unacknowledged: defaultdict[str, list[Event]] = defaultdict(list)
    for event in group:
        if line_counts[event["id"]] > 1:
            yield "repeated append", event
        if event.get("is_written"):
            unacknowledged[event["open_id"]].append(event)
        if "acknowledged" in event:
            for append in unacknowledged.pop(event["open_id"]):
                if not line_counts[append["id"]]:
                    yield "acknowledged append is missing", (append, event)
    # An unacknowledged append may be missing only if its mount was killed or made a local copy.
    fault_log = (record_directory / "faults.log").read_text()
    for open_id, appends in unacknowledged.items():
        mount = open_id.split(".")[0]
        mount_log = (record_directory / f"{mount}.log").read_text()
        if f"kill_client {mount}" not in fault_log and not re.search(f"on the local disk.*{path.name}", mount_log):
            yield from (("written append is missing", append) for append in appends if not line_counts[append["id"]])


def check_claims(group: list[Event], path: Path) -> Violations:
    winners = [event for event in group if "acknowledged" in event]
    if len(winners) > 1:
        yield "name was created twice", winners
    elif winners:
        if path.is_symlink():
            has_name = str(path.readlink()) == winners[0]["id"]
        elif path.is_dir():
            has_name = winners[0]["method"] == "mkdir"
        else:
            has_name = path.exists() and path.read_text() == winners[0]["id"]
        if not has_name:
            yield "created name is lost", winners
        for event in group:
            if event.get("method") == "create" and "open_end" in event and event.get("error") == "EBUSY":
                yield "O_EXCL succeeded twice", (event, winners)


def check_saves(group: list[Event]) -> Violations:
    events = {event["id"]: event for event in group}
    saves = [event for event in group if "acknowledged" in event]
    for event in group:
        if "value" not in event or not saves or event["start"] < saves[0]["acknowledged"]:
            continue
        if not event["is_whole"]:
            yield "partial content", event
            continue
        if not event["value"]:  # The register had not been written.
            yield "stale load", (event, saves[0])
            continue
        source = events[event["value"]]
        if source.get("error") == "EBUSY":
            yield "refused save is visible", (event, source)
        elif "acknowledged" in source:
            if any(source["acknowledged"] < save["start"] and save["acknowledged"] < event["start"] for save in saves):
                yield "stale load", (event, source)


def check_queue_entry(group: list[Event], path: Path) -> Violations:
    consumers = [event for event in group if event["kind"] == "consume"]
    winners = [event for event in consumers if "acknowledged" in event]
    if len(winners) + path.exists() > 1:
        yield "queue entry was duplicated", winners
    if any(event.get("is_whole") is False or event.get("error") == "ENOENT" for event in winners):
        yield "queue entry is damaged", winners
    is_produced = any(event["kind"] == "produce" and "acknowledged" in event for event in group)
    if is_produced and not path.exists() and all(event.get("error") == "ENOENT" for event in consumers):
        yield "queue entry is lost", group


def check_database(group: list[Event], path: Path) -> Violations:
    for event in group:
        if event.get("total", 0) != 0 or "NOTADB" in event.get("error", ""):
            yield "damaged database", event
    try:
        with contextlib.closing(sqlite3.connect(path)) as connection:
            if (rows := connection.execute("pragma integrity_check").fetchall()) != [("ok",)]:
                yield "damaged database", rows[:3]
            yield from check_register(group, connection.execute("select id from head").fetchone()[0])
    except sqlite3.Error as error:
        yield "damaged database", str(error)


def check_record(events: Events, record_directory: Path) -> Violations:
    (final_directory,) = record_directory.glob("final/work/*")
    groups: defaultdict[tuple[str, str], list[Event]] = defaultdict(list)
    for event in events.values():
        groups[{"load": "save", "consume": "produce"}.get(event["kind"], event["kind"]), event["name"]].append(event)
    for (kind, name), group in groups.items():
        if kind == "register":
            file_name, slot_index = name.split(":")
            path = final_directory / file_name
            content = path.read_bytes() if path.exists() else b""
            yield from check_register(group, decode_slot(content[int(slot_index) * SLOT_SIZE :][:SLOT_SIZE]))
        elif kind == "append":
            yield from check_appends(group, final_directory / name, record_directory)
        elif kind == "claim":
            yield from check_claims(group, final_directory / name)
        elif kind == "save":
            yield from check_saves(group)
        elif kind == "produce" and name:
            yield from check_queue_entry(group, final_directory / "queue" / name)
        elif kind == "sqlite":
            yield from check_database(group, record_directory / "final/database/bank.db")


def plant_violations(events: Events) -> Iterator[tuple[str, Event]]:
    """Yields rules, each with an event that violates it if it is added to events or replaces the one with its ID."""

    def copy_event(event: Event, changes: Event) -> Event:
        copy = event.copy()
        copy.update(changes)
        return copy

    writes = [event for event in events.values() if "acknowledged" in event and not event.get("is_read")]
    for event in {(event["id"].split(".")[1], event["kind"]): event for event in writes}.values():
        duplicate = copy_event(event, {"id": "planted"})
        if event["kind"] in ("register", "sqlite"):
            read: Event = {"id": "planted", "kind": event["kind"], "name": event["name"], "start": float("inf")}
            yield "lost update", duplicate
            yield "stale read", copy_event(read, {"previous": event["previous"]})
            yield "read of an uncommitted value", copy_event(read, {"previous": "uncommitted"})
        if event["kind"] == "sqlite":
            yield "damaged database", copy_event(event, {"total": 7})
        elif event["kind"] == "append":
            yield "acknowledged append is missing", duplicate
        elif event["kind"] == "claim":
            yield "name was created twice", duplicate
            yield "created name is lost", copy_event(event, {"name": "absent"})
        elif event["kind"] == "produce":
            yield "queue entry is lost", copy_event(event, {"name": "absent"})
        elif event["kind"] == "consume":
            yield "queue entry was duplicated", duplicate
    loads = [event for event in events.values() if "acknowledged" in events.get(event.get("value", ""), {})]
    if loads:
        yield "partial content", copy_event(loads[-1], {"is_whole": False})
        yield "stale load", copy_event(loads[0], {"start": float("inf")})
        yield "refused save is visible", copy_event(events[loads[-1]["value"]], {"error": "EBUSY"})


def check_planted_violations(events: Events, record_directory: Path) -> bool:
    """Returns whether check_record finds each planted violation, in addition to those of the record."""
    original_counts = Counter(rule for rule, _ in check_record(events, record_directory))
    planted, found_count = list(plant_violations(events)), 0
    for expected_rule, event in planted:
        counts = Counter(rule for rule, _ in check_record(events | {event["id"]: event}, record_directory))
        if counts[expected_rule] > original_counts[expected_rule]:
            found_count += 1
        else:
            print(f"MISSED {expected_rule}: {json.dumps(event)}")
    print(f"found {found_count} of {len(planted)} planted violations")
    return 0 < found_count == len(planted)


def report_violations(events: Events, record_directory: Path) -> int:
    """Prints each workload's outcomes and the first violation of each rule. Returns the number of violations."""
    outcomes: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for event in events.values():
        outcome = "ok" if "end" in event else "killed"
        if "error" in event:
            outcome = f"{event.get('step', event['kind'])}:{event['error'].split(':')[0]}"
        outcomes[event["id"].split(".")[1]][outcome] += 1
    violations: defaultdict[str, list[object]] = defaultdict(list)
    for workload in sorted({path.name.split(".")[1] for path in record_directory.glob("*.events")}):
        print(workload, dict(outcomes[workload]))
        if not outcomes[workload]["ok"]:
            violations["workload never succeeded"].append(workload)
    for rule, evidence in check_record(events, record_directory):
        violations[rule].append(evidence)
    for rule, cases in violations.items():
        print(f"VIOLATION {rule} ({len(cases)}): {json.dumps(cases[0])}")
    violation_count = sum(map(len, violations.values()))
    print(f"{len(events)} events, {violation_count} violations")
    return violation_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("--plant", action="store_true", help="require that violations planted in the record are found")
    arguments = parser.parse_args()
    events = read_events(arguments.record_directory)
    if not events:
        sys.exit(f"{arguments.record_directory} has no events")
    if arguments.plant:
        sys.exit(0 if check_planted_violations(events, arguments.record_directory) else 1)
    sys.exit(1 if report_violations(events, arguments.record_directory) else 0)


if __name__ == "__main__":
    main()
