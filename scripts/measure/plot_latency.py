"""Prints an SVG of the p99 latency against the offered load, from open-loop runs of `coppice bench`."""

import argparse
import json
import math
from html import escape
from pathlib import Path

WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 760, 400, 60, 560, 20, 350
COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#555555"]
LATENCY_TICKS_MS = [0.3, 1, 3, 10, 25, 100, 300, 1000, 3000]

Series = dict[str, list[tuple[float, float]]]


def read_series(arguments: list[str], class_names: list[str]) -> Series:
    """Returns the offered requests/s and the p99 of each step, by label and request class."""
    series: Series = {}
    for argument in arguments:
        label, _, path = argument.rpartition("=")
        for step in json.loads(Path(path).read_text().splitlines()[-1])["steps"]:
            if step["offered_requests_per_second"] is None:
                raise SystemExit(f"error: path={path} has a closed loop; run it with --rate or --write-rate")
            for name in filter(step["classes"].__contains__, class_names):
                point = (step["offered_requests_per_second"], step["classes"][name]["p99_ms"])
                series.setdefault(f"{label} {name}".strip(), []).append(point)
    if not series:
        raise SystemExit(f"error: no summary has any of classes={class_names}")
    return series


def draw_plot(series: Series) -> str:
    """Returns the SVG. Each step is a dot, and a line joins the medians of the steps with the same rate."""
    max_rate = max(rate for points in series.values() for rate, _ in points) * 1.05
    min_ms, max_ms = LATENCY_TICKS_MS[0], LATENCY_TICKS_MS[-1]

    def compute_x(rate: float) -> int:
        return round(LEFT + (RIGHT - LEFT) * rate / max_rate)

    def compute_y(latency_ms: float) -> int:
        share = math.log(min(max(latency_ms, min_ms), max_ms) / min_ms, max_ms / min_ms)
        return round(BOTTOM - (BOTTOM - TOP) * share)

    def draw_text(x: int, y: int, text: str, anchor: str, color: str = "black") -> str:
        return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{color}">{escape(text)}</text>'

    elements = [
        '<rect width="100%" height="100%" fill="white"/>',
        draw_text((LEFT + RIGHT) // 2, HEIGHT - 10, "Offered requests/s (vertical: p99 in ms)", "middle"),
    ]
    for latency_ms in LATENCY_TICKS_MS:
        y = compute_y(latency_ms)
        elements.append(f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#ddd"/>')
        elements.append(draw_text(LEFT - 8, y + 4, f"{latency_ms:g}", "end"))
    for rate in sorted({rate for points in series.values() for rate, _ in points}):
        elements.append(draw_text(compute_x(rate), BOTTOM + 18, f"{rate:,.0f}", "middle"))
    for index, (label, points) in enumerate(series.items()):
        color, path = COLORS[index % len(COLORS)], []
        for rate in sorted({rate for rate, _ in points}):
            latencies = sorted(latency_ms for other_rate, latency_ms in points if other_rate == rate)
            path.append(f"{compute_x(rate)},{compute_y(latencies[len(latencies) // 2])}")
        elements.append(f'<polyline points="{" ".join(path)}" fill="none" stroke="{color}" stroke-width="2"/>')
        for rate, latency_ms in points:
            elements.append(f'<circle cx="{compute_x(rate)}" cy="{compute_y(latency_ms)}" r="3" fill="{color}"/>')
        elements.append(draw_text(RIGHT + 12, TOP + 10 + 20 * index, label, "start", color))
    attributes = f'xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif"'
    return "\n".join([f'<svg {attributes} font-size="13">', *elements, "</svg>"])


def print_plot() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("summaries", nargs="+", metavar="[LABEL=]FILE", help="output of `coppice bench`")
    parser.add_argument("--classes", default="get_item,put_item,transact_write", help="request classes to draw")
    options = parser.parse_args()
    print(draw_plot(read_series(options.summaries, options.classes.split(","))))


if __name__ == "__main__":
    print_plot()
