"""File objects for the parts of fsspec that need more than the interface of module io."""

import contextlib
import io
import os
import pathlib
import sys
import tempfile
import traceback
from collections.abc import Callable
from typing import Any

from fsspec.caching import BaseCache, MMapCache
from fsspec.core import OpenFile, expand_paths_if_needed, open_files
from fsspec.implementations.zip import ZipFileSystem
from fsspec.spec import AbstractBufferedFile

from ._files import BinaryReader, BinaryWriter, _find_failure, _is_in_finalizer
from ._info import FileInfo
from ._transaction import Transaction


class VersionCache(BaseCache):  # type: ignore[misc]  # fsspec has no type annotations.
    """Keeps each block of one version as a file in `directory`, from which it removes those of other versions."""

    def __init__(self, block_size: int, fetcher: Callable[[int, int], bytes], info: FileInfo, directory: str) -> None:
        super().__init__(block_size, fetcher, info.size)
        self._directory = pathlib.Path(directory)
        # The time distinguishes equal version numbers of two clusters.
        self._prefix = f"{info.version}-{info.commit_time_ns or info.modified_time_ns}-{block_size}-"
        with contextlib.suppress(OSError):
            self._directory.mkdir(exist_ok=True)
            for block_path in self._directory.iterdir():
                if not block_path.name.startswith(self._prefix):
                    block_path.unlink(missing_ok=True)

    def _fetch(self, start: int | None, stop: int | None) -> bytes:
        offset, end = start or 0, self.size if stop is None else min(stop, self.size)
        chunks = []
        while offset < end:
            index, block_offset = divmod(offset, self.blocksize)
            length = min(end - offset, self.blocksize - block_offset)
            chunks.append(self._read_block(index, block_offset, length))
            offset += length
        return b"".join(chunks)

    def _read_block(self, index: int, offset: int, length: int) -> bytes:
        block_path = self._directory / f"{self._prefix}{index}"
        with contextlib.suppress(OSError), open(block_path, "rb", buffering=0) as cached:
            if len(chunk := os.pread(cached.fileno(), length, offset)) == length:
                return chunk
        block: bytes = self.fetcher(index * self.blocksize, (index + 1) * self.blocksize)
        # The cache may be full or read-only, and another reader may store the block first or remove the file.
        with contextlib.suppress(OSError):
            with tempfile.NamedTemporaryFile(dir=self._directory, prefix=self._prefix + "partial-") as partial:
                partial.write(block)
                partial.flush()
                os.link(partial.name, block_path)
        return block[offset : offset + length]


class CacheableReader(AbstractBufferedFile):  # type: ignore[misc]  # fsspec has no type annotations.
    """Reads one version through a `cache` attribute.

    blockcache:: assigns a cache whose file all versions of the path would share. The reader takes only its location.
    `size` is 0 until then, so that fsspec neither creates nor maps that file.
    """

    def __init__(self, filesystem: Any, path: str, reader: BinaryReader, block_size: int | None) -> None:
        self._reader = reader
        super().__init__(filesystem, path, block_size=block_size, cache_type="none", size=reader.size)
        self.size = 0

    @property
    def cache(self) -> Any:
        return self._cache

    @cache.setter
    def cache(self, cache: Any) -> None:
        self.size = self._reader.size
        if isinstance(cache, MMapCache):
            with contextlib.suppress(OSError):
                os.remove(cache.location)
            cache = VersionCache(self.blocksize, self._fetch_range, self._reader.info, f"{cache.location}.blocks")
        self._cache = cache

    def seek(self, loc: int, whence: int = os.SEEK_SET) -> Any:
        self.size = self._reader.size
        return super().seek(loc, whence)

    def read(self, length: int = -1) -> Any:
        self.size = self._reader.size
        return super().read(length)

    def _fetch_range(self, start: int, end: int) -> bytes:
        self._reader.seek(start)
        return self._reader.read(max(end - start, 0))

    def close(self) -> None:
        self._reader.close()
        super().close()


def open_deferred_writer(transaction: Transaction, path: str, mode: Any, **options: Any) -> Any:
    """Return a file for autocommit=False: commit() publishes it, and discard() aborts it."""
    file = transaction.open(path, mode, **options)
    file.commit, file.discard = transaction.commit, transaction.abort
    return file


def is_cache_download() -> bool:
    """Report whether a caller is filling fsspec's filecache or simplecache. Their lambdas only forward calls."""
    return any(
        frame.f_globals.get("__name__") == "fsspec.implementations.cached" and frame.f_code.co_name != "<lambda>"
        for frame, _ in traceback.walk_stack(sys._getframe(1))
    )


def _find_caller_locals(function: Any) -> dict[str, Any] | None:
    """Return the local variables of the innermost running call of `function`."""
    for frame, _ in traceback.walk_stack(sys._getframe(1)):
        if frame.f_code is function.__code__:
            return frame.f_locals
    return None


class _CommittingArchive(ZipFileSystem):  # type: ignore[misc]  # fsspec has no type annotations.
    # The members that a chained URL names and that are still to be closed. Its user has no archive to close.
    pending_member_count = 0

    def _open(self, path: str, mode: str = "rb", *arguments: Any, **options: Any) -> Any:
        member = super()._open(path, mode, *arguments, **options)
        is_pending = "w" in mode and self.pending_member_count and _find_caller_locals(OpenFile.__enter__)
        return _ArchiveMember(self, member) if is_pending else member

    def close(self) -> None:
        super().close()
        if not _is_in_finalizer():
            self.fo.close()


class _ArchiveMember(io.BufferedIOBase):
    """Writes a member of a chained URL. Closing the last one commits `archive`, and an exception aborts it."""

    def __init__(self, archive: _CommittingArchive, member: io.BufferedIOBase) -> None:
        self._archive, self._member = archive, member
        self._exception_at_open = sys.exc_info()[1]

    def writable(self) -> bool:
        return True

    def write(self, data: Any) -> int:
        return self._member.write(data)

    def close(self) -> None:
        if self.closed:
            return
        super().close()
        self._member.close()
        if _is_in_finalizer():
            return
        self._archive.pending_member_count -= 1
        has_failed = _find_failure(self._exception_at_open) is not None
        if has_failed or self._archive.pending_member_count == 0:
            if isinstance(self._archive.fo, BinaryWriter):
                # Only an exception that began after this member's open can have interrupted a write.
                self._archive.fo._exception_at_open = self._exception_at_open
            self._archive.close()

    def _dealloc_warn(self, _: object) -> None:
        """Set the flag that _is_in_finalizer reads. The finalizer of io.TextIOWrapper calls this before close()."""
        self._finalizing = True


def _count_chained_members() -> int:
    """Return the number of files that a calling fsspec.open or fsspec.open_files will return, or 0."""
    if (call := _find_caller_locals(open_files)) is None:
        return 0
    urls, is_expanded = call["urlpath"], call["expand"]
    if not isinstance(urls, (list, tuple, set)):
        return int(call["num"]) if is_expanded else 1
    return len(expand_paths_if_needed(urls, "wb", call["num"], None, None) if is_expanded else urls)


def attach_to_archive() -> None:
    """If a ZipFileSystem is opening a writer, make its close() commit that. fsspec leaves it to a finalizer."""
    call = _find_caller_locals(ZipFileSystem.__init__)
    if call and type(archive := call["self"]) is ZipFileSystem:
        # A bound method as an attribute would form a cycle, and so delay the finalizer that completes the archive.
        archive.__class__ = _CommittingArchive
        archive.pending_member_count = _count_chained_members()
