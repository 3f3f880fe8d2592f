"""Reports on a folder that stall.sh has filled: a line for each fault, and timelines of the worst."""

import json
import sys
from pathlib import Path

from rows import read_rows

TIMERS = ("send", "sendToReceive", "delete")
HEADING = "fault     node  led %  before  stall  return  failed  leads gone  bystander's p99"


def between(rows, begin, end):
    return [row for row in rows if begin < row["atMillis"] / 1000 <= end]


def slowest(rows):
    return max((row[timer]["max"] for row in rows for timer in TIMERS), default=0)


def served_by(row, node):
    return sum(calls for endpoint, calls in row["served"].items() if nodes.get(endpoint) == node)


def led_percent(node, begin):
    """A node that has failed lately may not have its leads back yet, and its next fault then tells little."""
    rows = between(timeline, begin - 1, begin - 0.1)
    calls = sum(sum(row["served"].values()) for row in rows)
    return 100 * sum(served_by(row, node) for row in rows) / calls if calls else None


def leads_gone(rows, node, begin):
    """Seconds until the node served its last call, or None if it did so to the end."""
    last = max((row["atMillis"] / 1000 for row in rows if served_by(row, node)), default=begin)
    return last - begin if rows and last < rows[-1]["atMillis"] / 1000 - 1 else None


def bystander_p99(node, begin, end):
    """The worst tenth of a second, if the queue was on another node when the fault came."""
    earlier = between(bystander, begin - 1, begin)
    if not earlier or any(served_by(row, node) for row in earlier):
        return None
    return max((row["send"]["p99"] for row in between(bystander, begin, end)), default=None)


def cell(value, width, digits=0):
    return f"{value:{width}.{digits}f}" if value is not None else "-".rjust(width)


def print_timeline(title, rows, origin):
    """The steps around the slowest call."""
    peak = max(rows, key=lambda row: slowest([row]))
    end = peak["atMillis"] / 1000
    print(f"\n{title}\nseconds  messages  slowest send  to receive  delete  failed  calls served by each node")
    for row in between(timeline, end - min(slowest([peak]) / 1000, 5) - 0.4, end + 0.8):
        send, receive, delete = (row[timer]["max"] for timer in TIMERS)
        calls = " ".join(f"{served_by(row, node):6}" for node in sorted(nodes.values()))
        print(
            f"{row['atMillis'] / 1000 - origin:7.1f} {row['messages']:9} {send:13.0f} {receive:11.0f}"
            f" {delete:7.0f} {row['failedAttempts']:7}  {calls}"
        )


folder = Path(sys.argv[1])
nodes = json.loads((folder / "nodes.json").read_text())
timeline = read_rows(folder / "timeline.jsonl")
bystander_file = folder / "bystander.jsonl"
bystander = read_rows(bystander_file) if bystander_file.exists() else []
worst = {}

print("\nThe slowest call in ms: in the 3 s before a fault, until the return, and from then on.")
print(HEADING)
for line in (folder / "schedule").read_text().splitlines():
    fault, *numbers = line.split()
    node, begin, back, end = map(int, numbers)
    away, returned = between(timeline, begin, back), between(timeline, back, end)
    print(
        f"{fault:9} {node:4} {cell(led_percent(node, begin), 6)}"
        f" {slowest(between(timeline, begin - 3, begin)):7.0f} {slowest(away):6.0f}"
        f" {slowest(returned):7.0f} {sum(row['failedAttempts'] for row in away + returned):7}"
        f" {cell(leads_gone(away, node, begin), 9, 1)} s {cell(bystander_p99(node, begin, end), 16)}"
    )
    for phase, rows, origin in (("the fault", away, begin), ("the return", returned, back)):
        title = f"{fault}: the worst run, from {phase}"
        if rows and (title not in worst or slowest(rows) > slowest(worst[title][0])):
            worst[title] = rows, origin

for title, (rows, origin) in worst.items():
    print_timeline(title, rows, origin)
