"""The release of the package."""

import pathlib


def read_version() -> str:
    """Read the VERSION file, which in a source tree is a symlink to that of the Go module."""
    return pathlib.Path(__file__).with_name("VERSION").read_text().strip()
