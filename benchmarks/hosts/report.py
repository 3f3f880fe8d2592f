#!/usr/bin/env python3
"""Says where the time of a run on separate machines went. Times are in seconds since 1970, and files may be gzipped.

usage: report.py condense TIMELINE                 a generator's timeline by the second, small enough to gather
       report.py calls FROM TO STEP CONDENSED...   all generators' calls, in steps of so many seconds and as a whole
       report.py hosts FROM TO SAMPLES...          the median, 90th and last host, from the output of sample.py
"""
import json
import re
import sys
from collections import Counter, defaultdict
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1]))
from lib.rows import read_rows


def add(total, row):
    for name, counts in row.items():
        if name != "at":
            total[name].update(counts)


def condense(file):
    seconds = defaultdict(lambda: defaultdict(Counter))
    for row in read_rows(file):
        second = seconds[row["atMillis"] // 1000]
        second["counts"].update(messages=row["messages"], dials=row["healthy"]["newConnections"] + row["faulty"]["newConnections"])
        second["backlog"] = {"messages": row["backlog"]}
        second["faultySends"].update(row["faulty"]["send"]["histogram"])
        second["sends"].update(row["healthy"]["send"]["histogram"])
        second["failed"].update(row["healthy"]["failedAttempts"])
        second["failed"].update(row["faulty"]["failedAttempts"])
        second["slow"].update(row["healthy"]["slow"]["millis"])
    for at, second in seconds.items():
        print(json.dumps({"at": at, **second}, separators=(",", ":")))


def percentile_millis(histogram, share):
    left = share * sum(histogram.values())
    for bound in sorted(histogram, key=int):
        left -= histogram[bound]
        if left <= 0:
            return int(bound) / 1000
    return 0


def describe_calls(label, total, seconds):
    sends = "".join(f"{percentile_millis(total['sends'], share):7.0f}" for share in (0.5, 0.9, 0.99, 1))
    slow = " ".join(f"{phase} {100 * millis / total['slow'].total():.0f}%" for phase, millis in (+total["slow"]).most_common(3))
    failed = " ".join(f"{count} {cause}" for cause, count in (+total["failed"]).most_common(3))
    print(
        f"{label:>5}{total['counts']['messages'] / seconds:8.0f}{sends}{percentile_millis(total['faultySends'], 1):7.0f}"
        f"{total['backlog']['messages'] / seconds:8.0f}{total['counts']['dials']:7}  {slow}  {failed}"
    )


def calls(begin, end, step, files):
    steps, whole = defaultdict(lambda: defaultdict(Counter)), defaultdict(Counter)
    for file in files:
        for row in read_rows(file):
            if begin <= row["at"] < end:
                add(steps[(row["at"] - begin) // step * step], row)
                add(whole, row)
    print("    s  msgs/s    p50    p90    p99    max faulty backlog  dials  slow calls' phases, and failed attempts")
    for offset in sorted(steps):
        describe_calls(offset, steps[offset], min(step, end - begin - offset))
    describe_calls("all", whole, end - begin)


def rank(values, share):
    return sorted(values)[min(len(values) - 1, int(share * len(values)))] if values else 0


def host_figures(rows):
    figures = Counter()
    for row in rows:
        figures.update(row["host"])
        fullest = Counter()
        for name, ran, waited in row["threads"]:
            kind = re.sub(r"[-#:/ ]?\d+", "", name)
            figures.update({f"ran {kind}": ran, f"waited {kind}": waited})
            fullest[f"fullest {kind}"] = max(fullest[f"fullest {kind}"], ran)
        figures.update(fullest)
    figures = {name: value / len(rows) for name, value in figures.items()}
    for probe in ("trips", "syncs"):
        millis = [value for row in rows for value in row[probe]]
        figures |= {f"{probe} p50": rank(millis, 0.5), f"{probe} p99": rank(millis, 0.99)}
    return figures


def hosts(begin, end, files):
    spans = {file: [row for row in read_rows(file) if begin < row["at"] <= end] for file in files}
    figures = {file: host_figures(rows) for file, rows in spans.items() if rows}
    print(f"{'cores, ms, or a second':40}{'median':>12}{'90th':>12}{'last':>12}")
    for name in sorted({name for host in figures.values() for name in host}):
        values = {file: host.get(name, 0) for file, host in figures.items()}
        if rank(values.values(), 0.9) >= 0.03:
            cells = "".join(f"{rank(values.values(), share):12.2f}" for share in (0.5, 0.9, 1))
            print(f"{name:40}{cells}  {max(values, key=values.get)}")


match sys.argv[1:]:
    case ["condense", file]:
        condense(file)
    case ["calls", begin, end, step, *files]:
        calls(int(begin), int(end), int(step), files)
    case ["hosts", begin, end, *files]:
        hosts(int(begin), int(end), files)
    case _:
        sys.exit(__doc__)
