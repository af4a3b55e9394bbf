"""The fsspec file system for cowstore:// URLs. Only this module needs fsspec."""

import contextlib
import contextvars
import dataclasses
import datetime
import errno
import functools
import glob
import inspect
import os
import posixpath
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import PurePosixPath
from typing import Any, TypeVar, cast

from fsspec import AbstractFileSystem
from fsspec.callbacks import NoOpCallback
from fsspec.core import get_compression
from fsspec.implementations.local import LocalFileSystem
from fsspec.utils import isfilelike

from ._client import Client
from ._errors import InvalidArgumentError, NotDirectoryError, NotFoundError
from ._files import parse_mode
from ._fsspec_files import CacheableReader, attach_to_archive, is_cache_download, open_deferred_writer
from ._fsspec_moves import check_renames, drop_descendants, is_pattern, list_matches, pair_paths
from ._fsspec_transaction import PlanningTransaction, UnknownEntryError, trace_symlinks
from ._fsspec_trees import create_local_parents, list_parents_below, open_local_output, resolve_source
from ._fsspec_wrappers import (
    find_appended_version,
    forward_references,
    forward_transactions,
    guard_cache_upload,
    is_cache_opening_append,
    track_cache_files,
)
from ._info import FileInfo, StrPath
from ._transaction import Transaction

_CLIENT_OPTIONS = ("timeout", "cache_size")
_OPEN_OPTIONS = ("version", "if_version", "force", "encoding", "errors", "newline")
_ABSENCE_ERRORS = (NotFoundError, NotDirectoryError)

Result = TypeVar("Result")
Method = TypeVar("Method", bound=Callable[..., Any])

# The client of the file system that is planning a change in this thread.
_planner: contextvars.ContextVar[object] = contextvars.ContextVar("planner", default=None)


def _plan_changes(method: Method) -> Method:
    """Make the lookups of `method` see the operations that an open transaction has staged."""

    @functools.wraps(method)
    def call_method(filesystem: Any, *arguments: Any, **options: Any) -> Any:
        # A caching wrapper passes itself as `filesystem`, and shares the client.
        token = _planner.set(filesystem.client)
        try:
            return method(filesystem, *arguments, **options)
        finally:
            _planner.reset(token)

    return cast(Method, call_method)


def _select_options(options: dict[str, Any], names: tuple[str, ...]) -> dict[str, Any]:
    """Drop the options, such as block_size, that fsspec's callers pass to every file system."""
    return {name: options[name] for name in names if options.get(name) is not None}


def _get_precondition(options: dict[str, Any]) -> dict[str, Any]:
    """Return the options for the destination of a copy or a move, which by default is replaced."""
    return {"force": not options.get("if_version"), **_select_options(options, ("if_version", "force"))}


def _get_destination_root(filesystem: Any, path: Any, recursive: bool) -> str | None:
    """Return the destination of a recursive copy, or None if the caller has named each destination."""
    return filesystem._strip_protocol(path) if recursive and isinstance(path, (str, os.PathLike)) else None


def _describe_entry(info: FileInfo, name: str) -> dict[str, Any]:
    is_link = info.type == "symlink"
    return {**dataclasses.asdict(info), "name": name, "type": "link" if is_link else info.type, "islink": is_link}


class CowstoreFileSystem(AbstractFileSystem):  # type: ignore[misc]  # fsspec has no type annotations.
    """cowstore:///show/a.usd and cowstore://show/a.usd both name /show/a.usd. The options are those of Client."""

    protocol = "cowstore"
    root_marker = "/"
    _was_pickled_in_transaction = False

    def __init__(self, config: StrPath | None = None, **options: Any) -> None:
        super().__init__(**options)
        self.client = Client(config, **_select_options(options, _CLIENT_OPTIONS))
        self._target: Client | Transaction = self.client

    def _is_pickle_read_only(self) -> bool:
        return self._target is not self.client or self._was_pickled_in_transaction

    def __reduce__(self) -> Any:
        factory, (cls, arguments, options) = reduced = cast(Any, super().__reduce__())
        if not self._is_pickle_read_only():
            return reduced
        options = {**options, "skip_instance_cache": True}
        return factory, (cls, arguments, options), {"_was_pickled_in_transaction": True}

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        stripped = super()._strip_protocol(path)
        return stripped if isinstance(stripped, list) else "/" + stripped.lstrip("/")

    @property
    @contextlib.contextmanager
    def transaction(self) -> Iterator[Transaction]:
        """A context whose changes are one commit. The default of fsspec would commit its files one at a time."""
        transaction = self.start_transaction()
        try:
            with transaction:
                yield transaction
        finally:
            self._target = self.client

    def start_transaction(self) -> Transaction:
        if self._target is not self.client:
            raise ValueError("this file system already has an open transaction")
        self._target = PlanningTransaction(self.client)
        return self._target

    def _get_target(self) -> Client | Transaction:
        target = self._target
        if self._was_pickled_in_transaction:
            raise ValueError("this file system was pickled during a transaction, which its changes cannot join")
        if isinstance(target, PlanningTransaction) and target.thread is not threading.current_thread():
            # The change may or may not be meant as a part of the transaction, and either guess can lose data.
            raise ValueError(
                "another thread has a transaction open on this file system: use that Transaction object, or create the "
                "transaction's file system with skip_instance_cache=True"
            )
        return target

    def end_transaction(self) -> None:
        transaction, self._target = self._target, self.client
        if not isinstance(transaction, Transaction):
            raise ValueError("this file system has no open transaction")
        with transaction:
            transaction.commit()

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: Any = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        if get_compression(path, compression) is None:
            return self._open_file(path, mode, **options)
        if parse_mode(mode) != "r":
            # fsspec would leave the underlying file to the garbage collector, which never commits.
            raise ValueError(f"to write with compression={compression!r}, use fsspec.open")
        return super().open(path, mode, compression=compression, **options)

    def _open(self, path: str, mode: str = "rb", block_size: int | None = None, **options: Any) -> Any:
        file = self._open_file(path, mode, **options)
        return CacheableReader(self, path, file, block_size) if mode == "rb" and "cache_type" in options else file

    def _open_file(self, path: str, mode: Any, autocommit: bool = True, **options: Any) -> Any:
        options = _select_options(options, _OPEN_OPTIONS)
        if parse_mode(mode) == "r":
            return self._read_path(path, functools.partial(self.client.open, mode=mode, **options))
        attach_to_archive()
        return self._open_writer(path, mode, autocommit, **options)

    @_plan_changes
    def _open_writer(self, path: str, mode: Any, autocommit: bool, **options: Any) -> Any:
        path = self._resolve_path(path, follow_last=parse_mode(mode) != "x")
        target = self._get_target()
        if autocommit:
            return target.open(path, mode, **options)
        if isinstance(target, Transaction):
            file = target.open(path, mode, **options)
            file.commit, file.discard = lambda: None, target._pending.abort  # The file commits with the transaction.
            return file
        return open_deferred_writer(self.client.begin(), path, mode, **options)

    def _get_namespace(self) -> Client | PlanningTransaction:
        target = self._target
        return target if isinstance(target, PlanningTransaction) and _planner.get() is self.client else self.client

    def _resolve_path(self, path: str, follow_last: bool = False) -> str:
        return self._get_namespace().resolve_symlinks(self._strip_protocol(path), follow_last=follow_last)

    def _read_path(self, path: str, read: Callable[[str], Result], follow_last: bool = True) -> Result:
        """Call `read` with `path`, and after a failure that a symlink explains, with the resolved path."""
        path = self._strip_protocol(path)
        try:
            return read(path)
        except (NotFoundError, NotDirectoryError, InvalidArgumentError):
            resolved = self._resolve_path(path, follow_last)
            if resolved == path:
                raise
        return read(resolved)

    def _stat_link(self, path: str, version: int | None = None) -> FileInfo:
        return self._read_path(path, functools.partial(self._get_namespace().stat, version=version), follow_last=False)

    def info(self, path: str, version: int | None = None, **_: Any) -> dict[str, Any]:
        """Describe the target of a symlink, or the link itself if it is dangling or part of a loop."""
        link = target = self._stat_link(path, version)
        if link.type != "symlink":
            return _describe_entry(link, self._strip_protocol(path))
        with contextlib.suppress(*_ABSENCE_ERRORS, InvalidArgumentError):
            target = self._get_namespace().stat(self._resolve_path(path, follow_last=True))
        description = _describe_entry(target, self._strip_protocol(path))
        return {**description, "islink": True, "symlink_target": link.symlink_target}

    def _get_type(self, path: str, follow_last: bool = True) -> str | None:
        """Return None for an absent path. The predicates of fsspec would also report absence during an outage."""
        try:
            return str(self.info(path)["type"]) if follow_last else self._stat_link(path).type
        except _ABSENCE_ERRORS:
            return None

    def exists(self, path: str, **_: Any) -> bool:
        return self._get_type(path) in ("file", "directory")

    def lexists(self, path: str, **_: Any) -> bool:
        return self._get_type(path, follow_last=False) is not None

    def isfile(self, path: str) -> bool:
        return self._get_type(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._get_type(path) == "directory"

    def islink(self, path: str) -> bool:
        return self._get_type(path, follow_last=False) == "symlink"

    def is_real_directory(self, path: str) -> bool:
        """Report whether `path` is a directory, and not a symlink to one."""
        return self._get_type(path, follow_last=False) == "directory"

    def modified(self, path: str) -> datetime.datetime:
        return self.client.stat(self._resolve_path(path, follow_last=True)).modified_time

    def ls(self, path: str, detail: bool = True, walk_errors: list[OSError] | None = None, **_: Any) -> list[Any]:
        try:
            entries = self._list_entries(self._strip_protocol(path))
        except OSError as error:
            if walk_errors is not None and not isinstance(error, _ABSENCE_ERRORS):
                walk_errors.append(error)
            raise
        return entries if detail else [entry["name"] for entry in entries]

    def _list_entries(self, path: str) -> list[dict[str, Any]]:
        try:
            entries = self._read_path(path, self._get_namespace().list_directory)
        except NotDirectoryError:
            return [self.info(path)]
        return [_describe_entry(entry, posixpath.join(path, posixpath.basename(entry.path))) for entry in entries]

    def walk(self, path: str, *arguments: Any, **options: Any) -> Iterator[Any]:
        """Raise the error of a failed listing. By default find, glob, du, get and copy would omit that directory."""
        errors: list[OSError] = []
        yield from super().walk(path, *arguments, **{**options, "walk_errors": errors})
        if errors and "on_error" not in options:
            raise errors[0]

    def expand_path(self, path: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> list[str]:
        """Take the name of an existing entry literally, although it has wildcards."""
        paths = self._strip_protocol([path] if isinstance(path, (str, os.PathLike)) else list(path))
        names = {name for name in paths if glob.has_magic(name) and not is_pattern(self, name)}
        matches = names.union(*(self.find(name, maxdepth, withdirs=True) for name in names if recursive))
        others = [name for name in paths if name not in names]
        with contextlib.suppress(FileNotFoundError) if names else contextlib.nullcontext():
            matches.update(super().expand_path(others, recursive, maxdepth, **options))
        return sorted(matches)

    @_plan_changes
    def mkdir(self, path: str, create_parents: bool = True, **_: Any) -> None:
        if not create_parents:
            self.info(self._parent(path))
        self.makedirs(path)

    @_plan_changes
    def makedirs(self, path: str, exist_ok: bool = False) -> None:
        try:
            exists = self.lexists(path)
        except UnknownEntryError:
            exists = False  # The commit evaluates `exist_ok`.
        if not exists:
            self._get_target().mkdir(self._resolve_path(path), exist_ok=exist_ok)
        elif not (exist_ok and self.isdir(path)):
            self._get_target().mkdir(self._resolve_path(path))  # Raises, unless the transaction has removed the entry.

    @_plan_changes
    def touch(self, path: str, truncate: bool = True, **options: Any) -> None:
        if truncate or not self.exists(path):
            self.pipe_file(path, b"", mode="overwrite" if truncate else "create", **options)
        else:
            self._get_target().set_attributes(
                self._resolve_path(path, follow_last=True), modified_time_ns=time.time_ns()
            )

    def pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **options: Any) -> None:
        with self.open(path, "xb" if mode == "create" else "wb", **options) as file:
            file.write(value)

    @_plan_changes
    def put(self, lpath: Any, rpath: Any, recursive: bool = False, *arguments: Any, **options: Any) -> None:
        options["destination_root"] = _get_destination_root(self, rpath, recursive)
        with guard_cache_upload() as exclusive_sources:
            super().put(lpath, rpath, recursive, *arguments, exclusive_sources=exclusive_sources, **options)

    def _find_symlink(self, paths: list[str]) -> str | None:
        """Return the first symlink among `paths`, each of which is the parent of the next."""
        with contextlib.suppress(*_ABSENCE_ERRORS, InvalidArgumentError):
            if not paths or self._resolve_path(paths[-1], follow_last=True) == paths[-1]:
                return None
        return next((path for path in paths if self.islink(path)), None)

    @contextlib.contextmanager
    def _replace_symlink(self, link: str, path: str) -> Iterator[tuple[Transaction, str]]:
        """Yield a transaction that removes `link`, and the resolved form of `path`, which is at or below `link`."""
        entry, target = self._stat_link(link), self._get_target()
        with contextlib.ExitStack() as stack:
            if isinstance(target, Transaction):
                stack.enter_context(target._pending.abort_on_error())
                target.remove(entry.path)
            else:
                target = stack.enter_context(PlanningTransaction(self.client))
                target.remove(entry.path, if_version=entry.version)
            yield target, entry.path + path.removeprefix(link)

    def _copy_directory(self, path: str, link: str | None) -> None:
        """Create the directory `path`, and remove `link` in the same commit."""
        if link is None:
            return self.makedirs(path, exist_ok=True)
        with self._replace_symlink(link, path) as (transaction, destination):
            transaction.mkdir(destination)

    @_plan_changes
    def put_file(self, lpath: str, rpath: str, callback: Any = None, mode: str = "overwrite", **options: Any) -> None:
        rpath, link = self._strip_protocol(rpath), None
        cache_file = options.get("exclusive_sources", {}).get(os.path.abspath(lpath))
        may_append = cache_file and "a" in cache_file.mode and not self._has_staged_change(rpath)
        if may_append and (version := find_appended_version(self, rpath, cache_file)):
            options["if_version"] = version
        elif cache_file:
            mode = "create"
        parents = list_parents_below(options.get("destination_root"), rpath)
        if parents is not None:
            # fsspec uploads nothing below a local link to a directory, so that has no content to replace a link with.
            is_directory_link = os.path.islink(lpath) and os.path.isdir(lpath)
            link = self._find_symlink(parents if mode == "create" or is_directory_link else [*parents, rpath])
        if os.path.isdir(lpath):
            return self._copy_directory(rpath, link)
        with open(lpath, "rb") as source, contextlib.ExitStack() as stack:
            if link is None:
                output = self.open(rpath, "xb" if mode == "create" else "wb", **options)
            else:
                transaction, destination = stack.enter_context(self._replace_symlink(link, rpath))
                output = transaction.open(destination, "wb", **_select_options(options, _OPEN_OPTIONS))
            with output:
                self._copy_stream(source, output, os.path.getsize(lpath), callback)

    def _has_staged_change(self, path: str) -> bool:
        return isinstance(self._target, PlanningTransaction) and self._target.has_changed(self._strip_protocol(path))

    def _copy_stream(self, source: Any, output: Any, size: int | None, callback: Any) -> None:
        callback = callback or NoOpCallback()
        callback.set_size(size)
        while data := source.read(self.blocksize):
            output.write(data)
            callback.relative_update(len(data))

    def _list_roots(self, path: Any, recursive: bool) -> set[str] | None:
        """Return the paths at which a recursive copy starts. It follows these if they are symlinks."""
        return set(self.expand_path(self._strip_protocol(path))) if recursive else None

    def get(self, rpath: Any, lpath: Any, recursive: bool = False, *arguments: Any, **options: Any) -> None:
        options["destination_root"] = _get_destination_root(LocalFileSystem, lpath, recursive)
        super().get(rpath, lpath, recursive, *arguments, roots=self._list_roots(rpath, recursive), **options)

    def get_file(
        self,
        rpath: str,
        lpath: Any = None,
        callback: Any = None,
        outfile: Any = None,
        roots: set[str] | None = None,
        **options: Any,
    ) -> None:
        """Below `roots`, recreate a symlink unless its target is a file."""
        outfile, root = lpath if isfilelike(lpath) else outfile, options.get("destination_root")
        if outfile is None:
            entry = self.info(rpath, **options)
            if entry["islink"] and entry["type"] != "file" and roots is not None and rpath not in roots:
                create_local_parents(root, lpath)
                if os.path.islink(lpath):
                    os.remove(lpath)
                return os.symlink(entry["symlink_target"], lpath)
            if entry["type"] == "directory":
                create_local_parents(root, lpath)
                return os.makedirs(lpath, exist_ok=True)
        if self._has_staged_change(rpath) and is_cache_opening_append():
            raise ValueError(f"a cache cannot append to {rpath!r}, which this transaction has already changed")
        with self.open(rpath, "rb", **options) as source, contextlib.ExitStack() as stack:
            if outfile is None:
                # The readers of a cache's earlier download keep their version only if the new one has its own inode.
                outfile = stack.enter_context(open_local_output(root, lpath, keeps_inode=not is_cache_download()))
            self._copy_stream(source, outfile, getattr(source, "size", None), callback)

    @_plan_changes
    def copy(self, path1: Any, path2: Any, recursive: bool = False, *arguments: Any, **options: Any) -> None:
        options["destination_root"] = _get_destination_root(self, path2, recursive)
        # The copy may replace a symlink that leads to its sources, so they are resolved first.
        roots = {}
        for root in self._list_roots(path1, recursive) or ():
            with contextlib.suppress(*_ABSENCE_ERRORS):
                roots[root] = self.info(root)["path"]
        options |= {"roots": roots if recursive else None, "copied_sources": set()}
        call = inspect.signature(super().copy).bind(path1, path2, recursive, *arguments, **options)
        # By default, a recursive copy of fsspec would omit each source that has vanished.
        call.arguments["on_error"] = call.arguments.get("on_error") or "raise"
        super().copy(*call.args, **call.kwargs)

    def _check_overlap(self, source: str, destination: str, roots: dict[str, str], copied_sources: set[str]) -> None:
        """Raise ValueError if `destination` is an entry below `roots` that is still to be copied."""
        copied_sources.add(source)
        is_below_root = any(str(parent) in roots for parent in PurePosixPath(destination).parents)
        if is_below_root and destination not in copied_sources and self.lexists(destination):
            raise ValueError(f"copying {source!r} to {destination!r} would overwrite another source of the same call")

    @_plan_changes
    def cp_file(self, path1: str, path2: str, roots: dict[str, str] | None = None, **options: Any) -> None:
        """Below `roots`, copy a symlink and not its target. Replace one below the destination of a recursive copy."""
        path1, path2, link = self._strip_protocol(path1), self._strip_protocol(path2), None
        source, version = resolve_source(roots or {}, path1), options.get("version")
        is_below_root = roots is not None and path1 not in roots
        entry = (
            _describe_entry(self._stat_link(source, version), path1) if is_below_root else self.info(source, version)
        )
        is_link, is_directory = entry["islink"] and is_below_root, entry["type"] == "directory"
        parents = list_parents_below(options.get("destination_root"), path2)
        if parents is not None:
            link = self._find_symlink([*parents, path2] if is_directory else parents)
        if is_directory:
            return self._copy_directory(path2, link)
        self._check_overlap(path1, path2, roots or {}, options.get("copied_sources", set()))
        with contextlib.ExitStack() as stack:
            if link is None:
                target, destination = self._get_target(), self._resolve_path(path2, follow_last=parents is None)
            else:
                target, destination = stack.enter_context(self._replace_symlink(link, path2))
            if is_link:
                self._check_link_destination(source, destination)
                target.symlink(entry["symlink_target"], destination, force=_get_precondition(options)["force"])
            else:
                target.clone(entry["path"], destination, version=version, **_get_precondition(options))

    @_plan_changes
    def rmdir(self, path: str) -> None:
        if self._stat_link(path).type != "directory":
            raise NotDirectoryError(errno.ENOTDIR, f"{path!r} is not a directory")
        self.rm_file(path)

    @_plan_changes
    def rm_file(self, path: str) -> None:
        self._get_target().remove(self._resolve_path(path))

    @_plan_changes
    def rm(self, path: Any, recursive: bool = False, maxdepth: int | None = None) -> None:
        """Remove a symlink and not its target. Each directory tree is one commit, which a recursive restore undoes."""
        paths = [self._resolve_path(match) for match in list_matches(self, path, maxdepth)]
        for root in drop_descendants(paths) if recursive else paths[::-1]:
            if recursive and maxdepth is not None and self.is_real_directory(root):
                for entry in sorted({root, *self.find(root, maxdepth, withdirs=True)}, reverse=True):
                    self._get_target().remove(entry)
            else:
                self._get_target().remove(root, recursive=recursive)

    def _is_link_to(self, path: str, target: str) -> bool:
        """Report whether `path` is a symlink whose resolution reaches the existing entry `target`."""
        with contextlib.suppress(*_ABSENCE_ERRORS, InvalidArgumentError):
            visited = trace_symlinks(self.client, self._get_namespace().stat, path)
            return self.islink(path) and self.lexists(target) and target in visited
        return False

    def _check_link_destination(self, source: str, destination: str) -> None:
        if source != destination and self._is_link_to(source, destination):
            raise ValueError(f"the symlink {source!r} would replace its target {destination!r}")

    @_plan_changes
    def mv(self, path1: Any, path2: Any, recursive: bool = False, maxdepth: int | None = None, **options: Any) -> None:
        """Rename each source. With `maxdepth`, rename only the files of a directory down to that depth."""
        renames = []
        for pair in pair_paths(self, path1, path2, recursive, maxdepth):
            source, destination = map(self._resolve_path, pair)
            paths = self.find(source, maxdepth) if maxdepth is not None and self.is_real_directory(source) else [source]
            renames += [(path, destination + path.removeprefix(source)) for path in paths]
        check_renames(renames)
        for source, destination in renames:
            self._check_link_destination(source, destination)
        for source, destination in renames:
            if source == destination:
                self._stat_link(source)  # Raises if it is absent.
            else:
                self._get_target().rename(source, destination, **_get_precondition(options))


forward_transactions(CowstoreFileSystem)
forward_references(CowstoreFileSystem)
track_cache_files()
