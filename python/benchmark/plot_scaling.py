"""Plot the timelines of the many-machine run. docs/scaling.md has the command."""

import argparse
import csv
from pathlib import Path

from matplotlib import rc_context
from matplotlib.figure import Figure

PANELS = {
    "allocated_gb": ("Slowed mark, outage, and deletion of half the data", "allocated GB"),
    "commits_per_s": ("Slow follower at 8-18 s, slow leader from 26 s", "commits/s on ten files"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("timeline", type=Path, help="CSV file; the SVG file is written beside it")
    timeline: Path = parser.parse_args().timeline
    rows = list(csv.DictReader(timeline.read_text().splitlines()))
    figure = Figure(figsize=(10, 3.2), layout="constrained")
    for axes, (series, (title, unit)) in zip(figure.subplots(1, len(PANELS)), PANELS.items()):
        axes.plot(*zip(*[(int(row["second"]), int(row["value"])) for row in rows if row["series"] == series]))
        axes.set(title=title, xlabel="seconds", ylabel=unit, ylim=(0, None))
    with rc_context({"svg.fonttype": "none"}):
        figure.savefig(timeline.with_suffix(".svg"), metadata={"Date": None})


if __name__ == "__main__":
    main()
