"""Plans the renames of fsspec's mv. Its default copies and then deletes, which loses a source that is a destination."""

import contextlib
import glob
import os
import posixpath
from pathlib import PurePosixPath
from typing import Any

from ._errors import InvalidArgumentError, PermissionDeniedError


def drop_descendants(paths: list[str]) -> list[str]:
    """Return, in order and once each, the paths that are not below another one."""
    unique = dict.fromkeys(paths)
    return [path for path in unique if not any(str(parent) in unique for parent in PurePosixPath(path).parents)]


def is_pattern(filesystem: Any, path: Any) -> bool:
    """Report whether `path` has wildcards, and is not the name of an existing entry."""
    try:
        return glob.has_magic(str(path)) and not filesystem.lexists(path)
    except (InvalidArgumentError, PermissionDeniedError):
        return True  # A pattern may be longer than a name, or match granted paths without being one.


def _check_ambiguous_name(filesystem: Any, path: str) -> None:
    """Raise PermissionDeniedError if `path`, such as take[1], may be the name of an entry that the user cannot read."""
    if glob.has_magic(path) and "*" not in path:
        with contextlib.suppress(InvalidArgumentError):
            filesystem.lexists(path)


def list_matches(filesystem: Any, source: Any, maxdepth: int | None) -> list[str]:
    """Expand `source`, a path, a pattern or a list of them. From its first **, a pattern matches `maxdepth` levels."""
    paths = filesystem._strip_protocol([source] if isinstance(source, (str, os.PathLike)) else list(source))
    for path in paths:
        _check_ambiguous_name(filesystem, path)
    if maxdepth is None:
        return list(filesystem.expand_path(paths))
    matches, has_match = set(), False
    for path in paths:
        prefix, wildcard, _ = path.partition("**")
        with contextlib.suppress(FileNotFoundError):
            found, has_match = filesystem.expand_path(path), True
            matches |= {match for match in found if not wildcard or match.count("/") < prefix.count("/") + maxdepth}
    if not has_match:
        raise FileNotFoundError(source)
    return sorted(matches)


def pair_paths(
    filesystem: Any, source: Any, destination: Any, recursive: bool, maxdepth: int | None
) -> list[tuple[str, str]]:
    """Return the new path of each entry that `source`, which is a path, a pattern or a list of them, selects."""
    if isinstance(source, list) and isinstance(destination, list):
        return list(zip(source, destination, strict=True))
    paths = list_matches(filesystem, source, maxdepth)
    if isinstance(destination, list):
        return list(zip(paths, destination, strict=True))
    directory = filesystem._strip_protocol(destination)
    if not isinstance(source, list) and is_pattern(filesystem, source):
        paths = [path for path in paths if path != directory and (recursive or not filesystem.is_real_directory(path))]
        paths = drop_descendants(paths)
        root = posixpath.commonpath([posixpath.dirname(path) for path in paths] or ["/"])
        return [(path, posixpath.join(directory, posixpath.relpath(path, root))) for path in paths]
    is_parent = isinstance(source, list) or str(destination).endswith("/") or filesystem.isdir(directory)
    if not is_parent or paths == [directory]:
        return [(paths[0], directory)]
    return [(path, posixpath.join(directory, posixpath.basename(path))) for path in drop_descendants(paths)]


def check_renames(renames: list[tuple[str, str]]) -> None:
    """Raise ValueError if one of `renames`, applied in order, would replace an entry that another one moves."""
    occupied = {source for source, _ in renames}
    for source, destination in renames:
        occupied.discard(source)
        if destination in occupied:
            raise ValueError(f"moving {source!r} to {destination!r} would overwrite another source of the same call")
        occupied.add(destination)
