#!/usr/bin/env python3
"""Draws each .svg here from the .tsv of its name, which holds runs from the tables in ../the-first-engines-figures.md."""
import csv
import math
from pathlib import Path
from typing import Callable, Iterator, NamedTuple

HERE = Path(__file__).parent
PALE_BLUE, PALE_RED, GREY, BLUE, RED, GREEN = "#9db8d9", "#e6b08f", "#7a7a7a", "#1f5fa8", "#c2450f", "#2e7d4f"
WIDTH, HEIGHT, TOP = 320, 190, 30

Series = dict[str, list[dict[str, str]]]


class Axis(NamedTuple):
    """Runs from the first tick to the last, spaced by `scale`."""

    title: str
    column: str
    ticks: list[int]
    scale: Callable[[float], float] = float

    def share(self, value: float | str) -> float:
        low, high = self.scale(self.ticks[0]), self.scale(self.ticks[-1])
        return (self.scale(float(value)) - low) / (high - low)


def text(x: float, y: float, words: str, anchor: str = "middle") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}">{words}</text>'


def panel(series: Series, colours: list[str], left: int, width: int, across: Axis, up: Axis) -> Iterator[str]:
    def x(value: float | str) -> float:
        return left + width * across.share(value)

    def y(value: float | str) -> float:
        return TOP + HEIGHT * (1 - up.share(value))

    yield text(left, TOP - 12, up.title, "start")
    yield text(left + width / 2, TOP + HEIGHT + 32, across.title)
    for tick in across.ticks:
        yield text(x(tick), TOP + HEIGHT + 16, f"{tick:,}")
    for tick in up.ticks:
        yield f'<path d="M{left} {y(tick):.0f}h{width}" stroke="#ddd"/>'
        yield text(left - 6, y(tick) + 4, f"{tick:,}", "end")
    for colour, rows in zip(colours, series.values()):
        points = [(x(row[across.column]), y(row[up.column])) for row in rows]
        line = " ".join(f"{px:.0f},{py:.0f}" for px, py in points)
        dense = len(points) > 20
        yield f'<polyline points="{line}" fill="none" stroke="{colour}" stroke-width="{1 if dense else 2}"/>'
        for px, py in [] if dense else points:
            yield f'<circle cx="{px:.0f}" cy="{py:.0f}" r="4" fill="{colour}"/>'


def legend(series: Series, colours: list[str]) -> Iterator[str]:
    step = min(150, 780 // len(series))
    for i, (colour, name) in enumerate(zip(colours, series)):
        yield f'<circle cx="{24 + step * i}" cy="276" r="4" fill="{colour}"/>'
        yield text(32 + step * i, 280, name, "start")


def draw(name: str, colours: list[str], across: Axis, *ups: Axis) -> None:
    """One wide panel, or two side by side."""
    series: Series = {}
    with open(HERE / f"{name}.tsv", newline="") as table:
        for row in csv.DictReader(table, delimiter="\t"):
            series.setdefault(row["series"], []).append(row)
    parts = [
        '<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 780 295" font-family="sans-serif" font-size="11">',
        '<rect width="780" height="295" fill="white"/>',
    ]
    for left, up in zip([55, 440], ups):
        parts += panel(series, colours, left, WIDTH if len(ups) == 2 else 705, across, up)
    parts += [*legend(series, colours), "</svg>\n"]
    (HERE / f"{name}.svg").write_text("\n".join(parts), encoding="utf-8")


def main() -> None:
    draw(
        "fleet",
        [PALE_BLUE, PALE_RED, GREY, BLUE, RED, GREEN],
        Axis("writes a second for each host", "writes_per_host", [0, 500, 1000, 1500]),
        Axis("Buyers' p99, ms (the goal is 25)", "p99_ms", [5, 25, 100, 1000, 5000], math.log),
        Axis("Nodes' CPU for a write, µs", "cpu_us", [0, 250, 500, 750, 1000]),
    )
    draw(
        "onsale",
        [BLUE, GREY],
        Axis("seconds", "second", list(range(0, 301, 60))),
        Axis(
            "Buyers' p99 in each second of the worst run, ms (the goal is 10)",
            "p99_ms",
            [3, 10, 100, 1000, 20000],
            math.log,
        ),
    )
    draw(
        "holds",
        [BLUE, RED, GREY],
        Axis("thousands of holds a second, on one show", "thousands", [0, 25, 50, 75, 100]),
        Axis("Worst run's p99, ms", "p99_ms", [1, 3, 10, 100, 1000], math.log),
        Axis("Servers' cores, at most", "cores", [0, 4, 8, 12, 16]),
    )
    draw(
        "failure",
        [BLUE, RED, GREY],
        Axis("seconds after the fault", "second", list(range(-4, 5))),
        Axis("Buyers' p99 in each second, worst of three runs, ms", "p99_ms", [3, 10, 100, 1000], math.log),
    )


if __name__ == "__main__":
    main()
