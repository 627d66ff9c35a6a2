#!/usr/bin/env python3
"""Draws fleet.svg from fleet.tsv, which holds runs from the tables in ../performance.md."""
import csv
import math
from pathlib import Path

HERE = Path(__file__).parent
COLOURS = ["#9db8d9", "#e6b08f", "#7a7a7a", "#1f5fa8", "#c2450f"]
WIDTH, HEIGHT, TOP = 320, 190, 30
LOAD_MAX = 1500


def text(x, y, words, anchor="middle"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}">{words}</text>'


def panel(series, left, title, column, ticks, scale):
    """One chart, whose y axis runs from the first tick to the last, spaced by `scale`."""
    low, high = scale(ticks[0]), scale(ticks[-1])

    def x(load):
        return left + WIDTH * load / LOAD_MAX

    def y(value):
        return TOP + HEIGHT * (high - scale(value)) / (high - low)

    yield text(left, TOP - 12, title, "start")
    yield text(left + WIDTH / 2, TOP + HEIGHT + 32, "writes a second for each host")
    for load in range(0, LOAD_MAX + 1, 500):
        yield text(x(load), TOP + HEIGHT + 16, f"{load:,}")
    for tick in ticks:
        yield f'<path d="M{left} {y(tick):.0f}h{WIDTH}" stroke="#ddd"/>'
        yield text(left - 6, y(tick) + 4, f"{tick:,}", "end")
    for colour, runs in zip(COLOURS, series.values()):
        points = [(x(float(run["writes_per_host"])), y(float(run[column]))) for run in runs]
        line = " ".join(f"{px:.0f},{py:.0f}" for px, py in points)
        yield f'<polyline points="{line}" fill="none" stroke="{colour}" stroke-width="2"/>'
        for px, py in points:
            yield f'<circle cx="{px:.0f}" cy="{py:.0f}" r="4" fill="{colour}"/>'


def legend(series):
    for i, (colour, name) in enumerate(zip(COLOURS, series)):
        yield f'<circle cx="{24 + 150 * i}" cy="276" r="4" fill="{colour}"/>'
        yield text(32 + 150 * i, 280, name, "start")


def main():
    series = {}
    with open(HERE / "fleet.tsv", newline="") as table:
        for run in csv.DictReader(table, delimiter="\t"):
            series.setdefault(run["series"], []).append(run)
    parts = [
        '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 780 295" font-family="sans-serif" font-size="11">',
        '<rect width="780" height="295" fill="white"/>',
        *panel(series, 55, "Buyers' p99, ms (the goal is 25)", "p99_ms", [5, 25, 100, 1000, 5000], math.log),
        *panel(series, 440, "Nodes' CPU for a write, µs", "cpu_us", [0, 250, 500, 750, 1000], float),
        *legend(series),
        "</svg>\n",
    ]
    (HERE / "fleet.svg").write_text("\n".join(parts), encoding="utf-8")


if __name__ == "__main__":
    main()
