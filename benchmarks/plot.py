#!/usr/bin/env python3
"""Draws the plots of docs/performance from the data in benchmarks/results.

usage: benchmarks/plot.py     It needs Matplotlib (apt-get install python3-matplotlib).
"""

import csv
from collections import defaultdict
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt
from matplotlib.ticker import StrMethodFormatter

HERE = Path(__file__).resolve().parent
PAGES = HERE.parent / "docs" / "performance"
COLOURS = {"Previous release": "#d55e00", "This release": "#0072b2", "This release, HTTP/2": "#009e73"}


def read(name):
    with open(HERE / "results" / name) as lines:
        return list(csv.DictReader((line for line in lines if not line.startswith("#")), delimiter="\t"))


def draw(axes, rows, x, y):
    """A dot for each run, and a line through each build's medians. Those need three runs."""
    for build, colour in COLOURS.items():
        values = defaultdict(list)
        for row in rows:
            if row["build"] == build:
                values[float(row[x])].append(float(row[y]))
        if not values:
            continue
        dots = [(at, value) for at, runs in values.items() for value in runs]
        axes.scatter(*zip(*dots), s=9, color=colour, alpha=0.4, linewidths=0)
        medians = [(at, median(runs)) for at, runs in sorted(values.items()) if len(runs) >= 3]
        axes.plot(*zip(*medians), color=colour, label=build)
    axes.grid(color="#e5e5e5")
    axes.set_axisbelow(True)
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))


def latency_against_load():
    rows = read("latency-against-load.tsv")
    figure, panels = plt.subplots(1, 2, figsize=(9, 3.8), sharey=True, layout="constrained")
    for axes, column, title in zip(panels, ("p50", "p99"), ("Median send", "Send p99")):
        axes.set(yscale="log", title=title, xlabel="Messages a second offered, on six cores")
        axes.set_xticks(range(5000, 25000, 5000))
        draw(axes, rows, "offered", column)
    panels[0].set_ylabel("ms")
    panels[0].legend(loc="upper left")
    panels[1].axhline(20, color="black", linestyle=":")
    panels[1].text(5000, 22, "Goal")
    figure.savefig(PAGES / "latency-against-load.png")


def kill_timeline():
    rows = read("kill-timeline.tsv")
    figure, (slowest, served) = plt.subplots(2, figsize=(9, 5), sharex=True, layout="constrained")
    slowest.set(yscale="log", ylabel="Slowest call, ms")
    served.set(ylabel="Messages a second", xlabel="Seconds since the kill")
    for axes, column in ((slowest, "slowest"), (served, "messages")):
        draw(axes, rows, "second", column)
        for second in (0, 8):
            axes.axvline(second, color="black", linestyle=":")
    for second, event in ((0, "Killed"), (8, "Started again")):
        slowest.text(second, 1.02, event, ha="center", transform=slowest.get_xaxis_transform())
    served.set_ylim(bottom=0)
    served.legend(loc="lower right")
    figure.savefig(PAGES / "kill-timeline.png")


latency_against_load()
kill_timeline()
