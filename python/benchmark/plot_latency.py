"""Plot latency against offered load, for each block size. Usage: plot_latency.py LATENCY_CSV."""

import argparse
import csv
from pathlib import Path
from statistics import median

from matplotlib import rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure

P99_LIMITS_MS = {"64 KiB": {"publish": 500, "read": 100}, "4 MiB": {"publish": 3000, "read": 500}}
COLORS = {"publish": "tab:blue", "read": "tab:orange"}
MARKERS = {"p99": "o", "p50": "."}
LINE_STYLES = {"p99": "-", "p50": "--"}


def draw_panel(axes: Axes, block_size: str, rows: list[dict[str, str]]) -> None:
    """Draw a marker for each run, and a line through the median of the runs at each rate."""
    rates = sorted({float(row["offered_per_s"]) for row in rows})
    for operation, color in COLORS.items():
        for percentile, line_style in LINE_STYLES.items():
            column = f"{operation}_{percentile}_ms"
            medians = []
            for rate in rates:
                latencies = [float(row[column]) for row in rows if float(row["offered_per_s"]) == rate]
                axes.plot([rate] * len(latencies), latencies, MARKERS[percentile], color=color, markersize=4)
                medians.append(median(latencies))
            axes.plot(rates, medians, line_style, color=color, label=f"{operation} {percentile}")
        axes.axhline(P99_LIMITS_MS[block_size][operation], color=color, linestyle=":", label=f"{operation} p99 limit")
    axes.set(title=f"studio, {block_size} blocks", xlabel="offered publishes/s", ylabel="latency (ms)", yscale="log")
    axes.set_xlim(left=0)
    axes.yaxis.set_major_formatter("{x:g}")
    axes.grid(alpha=0.3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("csv_path", type=Path, help="runs in order of offered_per_s; the SVG is written beside it")
    csv_path = parser.parse_args().csv_path
    with csv_path.open(encoding="utf-8-sig", newline="") as file:
        rows = list(csv.DictReader(file))
    figure = Figure(figsize=(10, 3.8), layout="constrained")
    panels = figure.subplots(ncols=len(P99_LIMITS_MS))
    for axes, block_size in zip(panels, P99_LIMITS_MS):
        draw_panel(axes, block_size, [row for row in rows if row["block_size"] == block_size])
    panels[-1].legend(loc="center left", bbox_to_anchor=(1, 0.5))
    # A fixed salt and no date make the output a function of the data.
    with rc_context({"svg.fonttype": "none", "svg.hashsalt": "cowstore"}):
        figure.savefig(csv_path.with_suffix(".svg"), metadata={"Date": None})


if __name__ == "__main__":
    main()
