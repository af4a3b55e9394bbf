"""Plans the renames of fsspec's mv. Its default copies and then deletes, which loses a source that is a destination."""

import glob
import posixpath
from pathlib import PurePosixPath
from typing import Any


def drop_descendants(paths: list[str]) -> list[str]:
    """Return, in order and once each, the paths that are not below another one."""
    unique = dict.fromkeys(paths)
    return [path for path in unique if not any(str(parent) in unique for parent in PurePosixPath(path).parents)]


def pair_paths(filesystem: Any, source: Any, destination: Any, recursive: bool) -> list[tuple[str, str]]:
    """Return the new path of each entry that `source`, which is a path, a pattern or a list of them, selects."""
    if isinstance(source, list) and isinstance(destination, list):
        return list(zip(source, destination, strict=True))
    is_pattern = not isinstance(source, list) and glob.has_magic(str(source))
    paths = filesystem.expand_path(filesystem._strip_protocol(source))
    if isinstance(destination, list):
        return list(zip(paths, destination, strict=True))
    directory = filesystem._strip_protocol(destination)
    if is_pattern:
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
