"""Keeps a recursive copy inside its destination, below which it follows no symlink."""

import os
from pathlib import PurePosixPath
from typing import Any


def list_parents_below(root: str | None, path: Any) -> list[str] | None:
    """Return the directories between `root` and `path`, from the top, or None unless `path` is below `root`."""
    if root is None:
        return None
    names = os.path.relpath(path, root).split("/")
    if names[0] in (".", ".."):
        return None
    parents, parent = [], os.fspath(path).rstrip("/")
    for _ in names[1:]:
        parent = os.path.dirname(parent)
        parents.append(parent)
    return parents[::-1]


def resolve_source(roots: dict[str, str], path: str) -> str:
    """Replace the longest key of `roots` that is `path` or one of its parents by its value."""
    for root in PurePosixPath(path), *PurePosixPath(path).parents:
        if str(root) in roots:
            return str(roots[str(root)] / PurePosixPath(path).relative_to(root))
    return path


def remove_local_symlinks(root: str | None, path: Any) -> None:
    """Remove a symlink below `root` that is at `path` or at one of its parents."""
    parents = list_parents_below(root, path)
    if parents is not None:
        for candidate in *parents, os.fspath(path).rstrip("/"):
            if os.path.islink(candidate):
                os.remove(candidate)
