"""Keeps a recursive copy inside its destination, below which it follows no symlink."""

import contextlib
import os
import shutil
import stat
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


def _is_replaceable(path: Any) -> bool:
    """Report whether a rename to `path` has the effect of writing to it, apart from atomicity."""
    if not os.path.lexists(path):
        return True
    status = os.lstat(path)
    is_writable = os.access(path, os.W_OK) and os.access(os.path.dirname(path) or ".", os.W_OK)
    return is_writable and stat.S_ISREG(status.st_mode) and (status.st_nlink, status.st_uid) == (1, os.geteuid())


@contextlib.contextmanager
def open_local_output(root: str | None, path: Any) -> Iterator[BinaryIO]:
    """Open a file that replaces `path`, or a symlink below `root` that is in its way, only after the last write."""
    link = _find_local_symlink(root, path)
    if link is None:
        create_local_parents(root, path)
        if not _is_replaceable(path):
            with open(path, "wb") as output:
                yield output
            return
    with tempfile.TemporaryDirectory(prefix=".cowstore-", dir=os.path.dirname(link or path) or ".") as directory:
        with open(os.path.join(directory, "download"), "wb") as output:
            yield output
        create_local_parents(root, path)
        with contextlib.suppress(FileNotFoundError):
            shutil.copymode(path, output.name)
        os.replace(output.name, path)
