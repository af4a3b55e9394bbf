"""The read-only namespace of a snapshot or of a past time."""

import errno
import io
from typing import Any, Literal, overload

from ._bridge import Handle, Launcher
from ._commit import PendingCommit
from ._errors import StaleError
from ._files import BinaryReader, TextReader, parse_mode
from ._info import FileInfo, StrPath
from ._raw import RawReader
from ._snapshots import Difference, Snapshot
from ._tree import Tree


class View(Tree):
    """A result of Client.open_snapshot or Client.open_at. It can be shared by threads, inherited and pickled.

    `snapshot` is None for a time. An open snapshot stays readable in this process even if it is removed. A time raises
    ConflictError once it has left the retention period.
    """

    def __init__(self, launcher: Launcher, selection: dict[str, Any], snapshot: Snapshot | None = None) -> None:
        self._launcher, self._selection, self.snapshot = launcher, selection, snapshot
        self._is_closed = False
        self._open_handle()

    def __reduce__(self) -> tuple[Any, ...]:
        return View, (self._launcher, self._selection, self.snapshot)

    def __enter__(self) -> "View":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Release the snapshot. Files that are open stay readable."""
        self._is_closed = True
        self._handle.release()

    @overload
    def open(self, path: StrPath, mode: Literal["rb"]) -> BinaryReader:
        ...

    @overload
    def open(
        self,
        path: StrPath,
        mode: Literal["r", "rt"] = "r",
        *,
        encoding: str = "utf-8",
        errors: str | None = None,
        newline: str | None = None,
    ) -> TextReader:
        ...

    def open(
        self,
        path: StrPath,
        mode: str = "r",
        *,
        encoding: str = "utf-8",
        errors: str | None = None,
        newline: str | None = None,
    ) -> io.IOBase:
        """Open the version that `path` had, like the built-in open()."""
        if parse_mode(mode) != "r":
            raise ValueError(f"a view is read-only, so mode={mode!r} does not apply")
        reader = BinaryReader(RawReader(self._launcher, path, None, self._get_handle))
        return reader if "b" in mode else TextReader(reader, encoding, errors, newline)

    def stat(self, path: StrPath) -> FileInfo:
        """Describe the entry that `path` had, without following a symlink."""
        return FileInfo(**self._call_method("stat", path=path))

    def list_directory(self, path: StrPath) -> list[FileInfo]:
        """Return the entries that a directory had, sorted by name."""
        return [FileInfo(**entry) for entry in self._call_method("list_directory", path=path)]

    def diff_trees(self, old_path: StrPath, path: StrPath | None = None) -> list[Difference]:
        """Return what turns `old_path` in this view into the current `path`, which is by default the same."""
        entries = self._call_method("diff_trees", source=old_path, path=old_path if path is None else path)
        return [Difference(**entry) for entry in entries]

    def clone(
        self,
        source: StrPath,
        path: StrPath,
        *,
        recursive: bool = False,
        if_version: int | None = None,
        force: bool = False,
    ) -> FileInfo:
        """Make `path` a copy of what `source` is in this view. A directory needs `recursive`."""
        view = self._get_handle()
        pending = PendingCommit(view.bridge)
        options = {"recursive": recursive, "if_version": if_version, "force": force}
        with pending.abort_on_error():
            return pending.commit(None, "commit_view_clone", view=view.number, source=source, path=path, **options)[0]

    def restore(self, path: StrPath, *, recursive: bool = False) -> FileInfo:
        """Make `path` what it is in this view, in one commit.

        A directory needs `recursive`. To undo that, restore it from open_at(result.changed_time_ns - 1).
        """
        return self.clone(path, path, recursive=recursive, force=True)

    def _open_handle(self) -> None:
        handle = Handle(self._launcher.get_bridge())
        opened = handle.bridge.call_method("open_view", new_handle=handle.number, **self._selection)
        if self.snapshot is None:
            self.snapshot = opened and Snapshot(**opened)
        elif (opened["id"], opened["path"]) != (self.snapshot.id, self.snapshot.path):
            raise StaleError(errno.ESTALE, f"snapshot {self.snapshot.name!r} of {self.snapshot.path!r} was replaced")
        self._handle = handle

    def _get_handle(self) -> Handle:
        """Open the view again after a fork or a crash of the bridge."""
        if self._is_closed:
            raise ValueError("the view is closed")
        if not self._handle.bridge.is_open:
            self._open_handle()
        return self._handle

    def _call_method(self, method: str, **arguments: Any) -> Any:
        return self._get_handle().call_method(method, **arguments)
