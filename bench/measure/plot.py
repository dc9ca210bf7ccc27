"""Plots the windows of a run with faults: python3 bench/measure/plot.py docs/faults.csv > docs/images/faults.svg"""

import csv
import math
import sys
from pathlib import Path

WIDTH, HEIGHT = 1030, 370
LEFT, RIGHT, TOP, BOTTOM = 60, 1015, 75, 320
DECADE_COUNT = 4
SERIES = {
    "page_p99_ms": ("Order history", "#0072b2"),
    "write_p99_ms": ("Write", "#d55e00"),
    "token_read_p99_ms": ("Token read", "#009e73"),
}


def scale_millis(millis: float) -> float:
    return BOTTOM - (BOTTOM - TOP) * min(1, math.log10(max(1, millis)) / DECADE_COUNT)


def draw_windows(windows: list[dict[str, str]]) -> list[str]:
    last_second = int(windows[-1]["second"])

    def scale_second(second: float) -> float:
        return LEFT + (RIGHT - LEFT) * second / last_second

    elements = [f"<text x='{LEFT}' y='{BOTTOM + 38}'>p99 in ms, by second of the schedule:</text>"]
    for millis in (10**decade for decade in range(DECADE_COUNT + 1)):
        y = scale_millis(millis)
        elements.append(f"<path stroke='#e4e4e4' d='M{LEFT} {y:.1f} H{RIGHT}'/>")
        elements.append(f"<text x='{LEFT - 6}' y='{y + 4:.1f}' text-anchor='end'>{millis:,}</text>")
    for second in range(0, last_second, 60):
        elements.append(f"<text x='{scale_second(second):.1f}' y='{BOTTOM + 16}' text-anchor='middle'>{second}</text>")
    for index, window in enumerate(window for window in windows if window["event"]):
        x, y = scale_second(int(window["second"])), TOP - 12 - 16 * (index % 4)
        elements.append(f"<path stroke='#999' stroke-dasharray='3 3' d='M{x:.1f} {y - 10} V{BOTTOM}'/>")
        elements.append(f"<text x='{x + 3:.1f}' y='{y}'>{window['event']}</text>")
    for index, (column, (label, color)) in enumerate(SERIES.items()):
        points = (f"{scale_second(int(row['second'])):.1f},{scale_millis(float(row[column])):.1f}" for row in windows)
        elements.append(f"<polyline fill='none' stroke='{color}' points='{' '.join(points)}'/>")
        elements.append(f"<text x='{LEFT + 240 + 100 * index}' y='{BOTTOM + 38}' fill='{color}'>{label}</text>")
    return elements


def main() -> None:
    with Path(sys.argv[1]).open(newline="") as file:
        windows = list(csv.DictReader(file))
    print(
        f"<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {WIDTH} {HEIGHT}' font-family='sans-serif' font-size='12'>"
    )
    print(f"<rect width='{WIDTH}' height='{HEIGHT}' fill='white'/>", *draw_windows(windows), "</svg>", sep="\n")


if __name__ == "__main__":
    main()
