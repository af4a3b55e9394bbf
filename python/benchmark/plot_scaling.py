"""Plot the timelines of the many-machine runs. Usage: plot_scaling.py TIMELINE_CSV."""

import argparse
import csv
from pathlib import Path

from matplotlib import rc_context
from matplotlib.figure import Figure

# Each panel has a title, a unit, a scale, and a label for each of its series.
PANELS = [
    (
        "4,900 to 6,000 publishes/s offered",
        "successful publishes/s",
        "linear",
        {
            "studio_publishes_per_s": "studio",
            "mix_publishes_per_s": "mix",
        },
    ),
    ("Power loss at 581 s", "publish p99, ms", "log", {"studio_publish_p99_ms": "studio", "mix_publish_p99_ms": "mix"}),
    ("Outage at 127-367 s; deletions at 130 and 390 s", "GB", "linear", {"used_gb": "used"}),
    ("Slow follower at 8-18 s, slow leader from 26 s", "commits/s", "linear", {"commits_per_s": "ten files, run B"}),
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("timeline", type=Path, help="CSV file; the SVG file is written beside it")
    timeline: Path = parser.parse_args().timeline
    rows = list(csv.DictReader(timeline.read_text().splitlines()))
    figure = Figure(figsize=(10, 6), layout="constrained")
    for axes, (title, unit, scale, labels) in zip(figure.subplots(2, 2).flat, PANELS):
        for series, label in labels.items():
            points = [(int(row["second"]), int(row["value"])) for row in rows if row["series"] == series]
            axes.plot(*zip(*points), label=label)
        axes.set(title=title, xlabel="seconds", ylabel=unit, yscale=scale)
        axes.legend()
    with rc_context({"svg.fonttype": "none"}):
        figure.savefig(timeline.with_suffix(".svg"), metadata={"Date": None})


if __name__ == "__main__":
    main()
