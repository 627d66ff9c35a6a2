#!/usr/bin/env python3
"""Draws a chart from runs of bench/peers/compare.

    bench/peers/chart.py journal/curves/plain-holds-at-0.1.0.csv >chart.svg

Each row is a run: system, rate, p99_ms, cores. Every run gets a dot, and a line joins the medians.
"""
import csv
import math
import statistics
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from html import escape

WIDTH, HEIGHT = 760, 330
TOP, BOTTOM, PANEL_WIDTH = 70, 280, 300
COLOURS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7"]
RATE_STEP = 20_000


@dataclass(frozen=True)
class Run:
    system: str
    rate: int
    p99_ms: float
    cores: float


@dataclass(frozen=True)
class Panel:
    title: str
    left: int
    figure: Callable[[Run], float]
    scale: Callable[[float], float]
    ticks: list[float]

    def y(self, value: float) -> float:
        low, high = self.scale(self.ticks[0]), self.scale(self.ticks[-1])
        return BOTTOM - (BOTTOM - TOP) * (self.scale(value) - low) / (high - low)


def text(x: float, y: float, words: str, anchor: str = "middle", colour: str = "#222") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{escape(words, quote=False)}</text>'


def draw_panel(panel: Panel, runs: list[Run], colours: dict[str, str]) -> Iterator[str]:
    highest_rate = max(run.rate for run in runs)

    def x(rate: int) -> float:
        return panel.left + PANEL_WIDTH * rate / highest_rate

    yield text(panel.left, TOP - 14, panel.title, "start")
    for tick in panel.ticks:
        yield f'<path d="M{panel.left} {panel.y(tick):.0f}h{PANEL_WIDTH}" stroke="#ddd"/>'
        yield text(panel.left - 8, panel.y(tick) + 4, f"{tick:,g}", "end")
    for rate in range(0, highest_rate + 1, RATE_STEP):
        yield text(x(rate), BOTTOM + 18, str(rate // 1000))
    yield text(panel.left + PANEL_WIDTH / 2, BOTTOM + 38, "thousands of holds offered a second")
    for system, colour in colours.items():
        medians = []
        for rate in sorted({run.rate for run in runs if run.system == system}):
            values = [panel.figure(run) for run in runs if (run.system, run.rate) == (system, rate)]
            medians.append(f"{x(rate):.0f},{panel.y(statistics.median(values)):.0f}")
            for value in values:
                yield f'<circle cx="{x(rate):.0f}" cy="{panel.y(value):.0f}" r="3" fill="{colour}"/>'
        yield f'<polyline points="{" ".join(medians)}" fill="none" stroke="{colour}" stroke-width="2"/>'


def draw(runs: list[Run]) -> Iterator[str]:
    colours = {system: COLOURS[index] for index, system in enumerate(dict.fromkeys(run.system for run in runs))}
    decades = [math.floor(math.log10(run.p99_ms)) for run in runs]
    waits = [10.0**power for power in range(min(decades), max(decades) + 2)]
    cores = [5.0 * step for step in range(int(max(run.cores for run in runs) / 5) + 2)]
    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13">'
    yield f'<rect width="{WIDTH}" height="{HEIGHT}" fill="#fff"/>'
    for index, (system, colour) in enumerate(colours.items()):
        yield text(60 + 140 * index, 24, f"● {system}", "start", colour)
    yield from draw_panel(Panel("p99 wait, ms", 60, lambda run: run.p99_ms, math.log10, waits), runs, colours)
    yield from draw_panel(Panel("servers' cores", 430, lambda run: run.cores, float, cores), runs, colours)
    yield "</svg>"


def main(path: str) -> None:
    with open(path, newline="", encoding="utf-8") as file:
        runs = [Run(row["system"], int(row["rate"]), float(row["p99_ms"]), float(row["cores"])) for row in csv.DictReader(file)]
    print(*draw(runs), sep="\n")


if __name__ == "__main__":
    if len(sys.argv) != 2 or sys.argv[1].startswith("-"):
        sys.exit(__doc__)
    main(sys.argv[1])
