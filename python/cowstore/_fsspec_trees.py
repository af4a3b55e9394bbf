"""Keeps a recursive copy inside its destination, below which it follows no symlink."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import PurePosixPath
from typing import Any, BinaryIO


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


def _find_local_symlink(root: str | None, path: Any) -> str | None:
    """Return the first symlink below `root` that is at `path` or at one of its parents."""
    parents = list_parents_below(root, path)
    candidates = [] if parents is None else [*parents, os.fspath(path).rstrip("/")]
    return next((candidate for candidate in candidates if os.path.islink(candidate)), None)


def create_local_parents(root: str | None, path: Any) -> None:
    """Create the parents of `path`, after removing a symlink below `root` that is at `path` or at one of them."""
    if link := _find_local_symlink(root, path):
        os.remove(link)
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)


@contextlib.contextmanager
def open_local_output(root: str | None, path: Any, keeps_inode: bool) -> Iterator[BinaryIO]:
    """Open a file that reaches `path`, and replaces a symlink below `root` that is in its way, after the last write."""
    link = _find_local_symlink(root, path)
    parent, is_overwrite = os.path.dirname(link or path) or ".", link is None and os.path.lexists(path)
    if link is None:
        create_local_parents(root, path)
    if is_overwrite and (os.path.islink(path) or not os.path.isfile(path) or not os.access(parent, os.W_OK)):
        with open(path, "wb") as output:
            yield output
        return
    with tempfile.TemporaryDirectory(prefix=".cowstore-", dir=parent) as directory:
        with open(os.path.join(directory, "download"), "wb") as output:
            yield output
        if is_overwrite and keeps_inode:
            shutil.copyfile(output.name, path)  # The caller may have that inode open.
        else:
            create_local_parents(root, path)
            os.replace(output.name, path)
