"""The connection to a cluster."""

import datetime
import io
import os
from collections.abc import Iterator, Mapping
from typing import Any, Literal, overload

from ._bridge import Handle, Launcher
from ._changes import Change, encode_start, iterate_changes
from ._commit import PendingCommit, build_unknown_error
from ._errors import BridgeError
from ._files import BinaryReader, BinaryWriteMode, BinaryWriter, TextReader, TextWriteMode, TextWriter, parse_mode
from ._info import FileInfo, StrPath, encode_time
from ._lock import Lock, LockInfo
from ._operations import Operations
from ._raw import RawReader
from ._snapshots import Difference, PurgeResult, Snapshot, SnapshotSchedule, encode_duration
from ._transaction import Transaction, open_writer
from ._tree import Tree
from ._view import View


class Client(Operations[FileInfo], Tree):
    """A connection to one cluster. It can be shared by threads, inherited by a forked child, and pickled.

    `config` is the path of the user's TOML file, by default $COWSTORE_CONFIG. `timeout` bounds each request with its
    retries, in seconds. The default is 30, but open files wait for 15 minutes during an outage. `cache_size` is the
    size of the cache of file data, in bytes.
    """

    def __init__(
        self, config: StrPath | None = None, *, timeout: float | None = None, cache_size: int = 64 << 20
    ) -> None:
        config = config or os.environ.get("COWSTORE_CONFIG")
        if not config:
            raise ValueError("no configuration: pass config or set COWSTORE_CONFIG")
        if (timeout is not None and timeout <= 0) or cache_size < 0:
            raise ValueError(f"timeout={timeout} must be positive and cache_size={cache_size} must not be negative")
        timeout_ns = None if timeout is None else int(timeout * 1e9)
        self._launcher = Launcher(
            {"config_path": os.path.abspath(config), "timeout_ns": timeout_ns, "cache_size": int(cache_size)}
        )
        self._launcher.get_bridge()  # Reports an invalid configuration at once.

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Abort the open transactions, release the lease and stop the child process."""
        self._launcher.close()

    @overload
    def open(self, path: StrPath, mode: Literal["rb"], *, version: int | None = None) -> BinaryReader:
        ...

    @overload
    def open(
        self,
        path: StrPath,
        mode: Literal["r", "rt"] = "r",
        *,
        version: int | None = None,
        encoding: str = "utf-8",
        errors: str | None = None,
        newline: str | None = None,
    ) -> TextReader:
        ...

    @overload
    def open(
        self, path: StrPath, mode: BinaryWriteMode, *, if_version: int | None = None, force: bool = False
    ) -> BinaryWriter:
        ...

    @overload
    def open(
        self,
        path: StrPath,
        mode: TextWriteMode,
        *,
        if_version: int | None = None,
        force: bool = False,
        encoding: str = "utf-8",
        errors: str | None = None,
        newline: str | None = None,
    ) -> TextWriter:
        ...

    def open(
        self,
        path: StrPath,
        mode: str = "r",
        *,
        version: int | None = None,
        if_version: int | None = None,
        force: bool = False,
        encoding: str = "utf-8",
        errors: str | None = None,
        newline: str | None = None,
    ) -> io.IOBase:
        """Open a file like the built-in open(). A reader sees `version`, by default the current one.

        A writer commits when it is closed. That raises ConflictError if the path has changed since the open, or is not
        at `if_version`, unless `force` is set.
        """
        text_options = (encoding, errors, newline)
        if parse_mode(mode) == "r":
            if if_version is not None or force:
                raise ValueError(f"if_version and force do not apply to mode={mode!r}")
            reader = BinaryReader(RawReader(self._launcher, path, version))
            return reader if "b" in mode else TextReader(reader, *text_options)
        if version is not None:
            raise ValueError(f"version={version} does not apply to mode={mode!r}; use if_version")
        pending = PendingCommit(self._launcher.get_bridge())
        return open_writer(pending, path, mode, text_options, commits_on_close=True, if_version=if_version, force=force)

    def begin(self) -> Transaction:
        """Start a transaction."""
        return Transaction(PendingCommit(self._launcher.get_bridge()))

    def patch(
        self,
        path: StrPath,
        writes: Mapping[int, bytes | bytearray | memoryview],
        *,
        size: int | None = None,
        to: StrPath | None = None,
        if_version: int | None = None,
        merge: bool = False,
    ) -> FileInfo:
        """Write each value of `writes` at its offset, truncate to `size`, and commit.

        With `to`, patch a clone at that path. `if_version` is the precondition on the path that is written. With
        `merge`, concurrent patches of different blocks all succeed.
        """
        if to is not None and merge:
            raise ValueError(f"merge does not apply to a clone, to={to!r}")
        with self.begin() as transaction:
            if to is None:
                file = transaction.open(path, "r+b", if_version=if_version, merge=merge)
            else:
                file = transaction.open_clone(path, to, if_version=if_version)
            for offset, data in writes.items():
                file.seek(offset)
                file.write(data)
            if size is not None:
                file.truncate(size)
        return transaction.committed[0]

    def stat(self, path: StrPath, *, version: int | None = None) -> FileInfo:
        """Describe `path`, or its retained `version`, without following a symlink."""
        return FileInfo(**self._call_method("stat", path=path, version=version))

    def list_directory(self, path: StrPath, *, deleted: bool = False) -> list[FileInfo]:
        """Return the entries of a directory, sorted by name. `deleted` adds those that restore would bring back."""
        method = "list_directory_with_deleted" if deleted else "list_directory"
        return [FileInfo(**entry) for entry in self._call_method(method, path=path)]

    def list_history(self, path: StrPath) -> list[FileInfo]:
        """Return the current and retained versions of a file, newest first. The file may have been deleted."""
        return [FileInfo(**entry) for entry in self._call_method("list_history", path=path)]

    def iterate_changes(
        self,
        path: StrPath,
        *,
        after: str | None = None,
        since: datetime.datetime | datetime.timedelta | None = None,
        follow: bool = False,
    ) -> Iterator[Change]:
        """Iterate over the readable changes at and below `path`, each once and in commit order.

        Start `after` a cursor, `since` a time or a duration before now, or else at the oldest retained change. With
        `follow`, wait for new changes. A start whose later changes have left the log is a ConflictError.
        """
        return iterate_changes(self._launcher, path, encode_start(after, since), follow)

    def get_cursor(self, path: StrPath) -> str:
        """Return the end of the change log. Listing `path` and then iterating after this cursor misses no change."""
        return str(self._call_method("get_cursor", path=path))

    def create_snapshot(self, path: StrPath, name: str, *, expires: datetime.timedelta | None = None) -> Snapshot:
        """Take a snapshot of a directory. Without a write grant for all of it, `expires` is at most 7 days."""
        duration_ns = 0 if expires is None else encode_duration("expires", expires)
        return Snapshot(**self._call_method("create_snapshot", path=path, name=name, duration_ns=duration_ns))

    def remove_snapshot(self, path: StrPath, name: str) -> None:
        """Remove a snapshot that this user took. An administrator may remove any."""
        self._call_method("remove_snapshot", path=path, name=name)

    def list_snapshots(self, path: StrPath = "/") -> list[Snapshot]:
        """Return the snapshots at and below `path`, by path and then oldest first."""
        return [Snapshot(**entry) for entry in self._call_method("list_snapshots", path=path)]

    def schedule_snapshots(self, path: StrPath, *, interval: datetime.timedelta, keep: int) -> None:
        """Make the cluster take a snapshot of `path` now and after each `interval`, and `keep` that many of them."""
        self._call_method("schedule_snapshots", path=path, duration_ns=encode_duration("interval", interval), keep=keep)

    def disable_snapshot_schedule(self, path: StrPath) -> None:
        """Remove the schedule of `path`, and keep its snapshots."""
        self._call_method("disable_snapshot_schedule", path=path)

    def list_snapshot_schedules(self, path: StrPath = "/") -> list[SnapshotSchedule]:
        """Return the schedules at and below `path`."""
        return [SnapshotSchedule(**entry) for entry in self._call_method("list_snapshot_schedules", path=path)]

    def open_snapshot(self, path: StrPath, name: str) -> View:
        """Open the snapshot `name` of `path`, or else of its nearest ancestor that has one of that name."""
        return View(self._launcher, {"path": path, "name": name})

    def open_at(self, time: datetime.datetime | datetime.timedelta | int) -> View:
        """Open the namespace as of a time within the retention period, a duration before now, or Unix nanoseconds."""
        return View(self._launcher, {"at_ns": time if isinstance(time, int) else encode_time("time", time) * 1000})

    def diff_trees(self, old_path: StrPath, path: StrPath) -> list[Difference]:
        """Return what turns the tree at `old_path` into that at `path`. View.diff_trees compares with the past."""
        return [Difference(**entry) for entry in self._call_method("diff_trees", source=old_path, path=path)]

    def purge(self, path: StrPath) -> PurgeResult:
        """Erase the earlier and deleted versions at and below `path`, for good. Only an administrator may."""
        result = self._call_method("purge", path=path)
        holders = [Snapshot(**entry) for entry in result["snapshots"]]
        return PurgeResult(result["version_count"], result["logical_bytes"], holders)

    def lock(
        self, path: StrPath, *, shared: bool = False, blocking: bool = True, offset: int = 0, length: int = 0
    ) -> Lock:
        """Lock a range of the file at `path`, by default all of it. Without `blocking`, a conflict is a LockedError."""
        handle = Handle(self._launcher.get_bridge())
        mode = "shared" if shared else "exclusive"
        handle.bridge.call_method(
            "lock", new_handle=handle.number, path=path, lock_mode=mode, blocking=blocking, offset=offset, size=length
        )
        return Lock(handle)

    def list_locks(self, path: StrPath = "/") -> list[LockInfo]:
        """Return the locks on the readable files at or below `path`."""
        return [LockInfo(**entry) for entry in self._call_method("list_locks", path=path)]

    def clone_directory(self, source: StrPath, path: StrPath) -> FileInfo:
        """Make `path`, which must be absent, a copy of the directory `source` as of one instant."""
        pending = PendingCommit(self._launcher.get_bridge())
        with pending.abort_on_error():
            return pending.commit(method="commit_directory_clone", source=source, path=path)[0]

    def resolve(self, transaction_id: int) -> list[FileInfo]:
        """Settle a commit whose outcome is unknown: return its result, or raise AbortedError if it did not commit."""
        try:
            return [FileInfo(**entry) for entry in self._call_method("resolve", transaction=transaction_id)["files"]]
        except BridgeError as error:
            raise build_unknown_error(transaction_id) from error

    def _call_method(self, method: str, **arguments: Any) -> Any:
        return self._launcher.get_bridge().call_method(method, **arguments)

    def _apply_operation(self, method: str, **arguments: Any) -> FileInfo:
        with self.begin() as transaction:
            transaction._apply_operation(method, **arguments)
        return transaction.committed[0]
