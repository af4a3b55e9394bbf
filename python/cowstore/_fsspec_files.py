"""File objects for the parts of fsspec that need more than the interface of module io."""

import contextlib
import os
import pathlib
import sys
import tempfile
import traceback
from collections.abc import Callable
from typing import Any

from fsspec.caching import BaseCache, MMapCache
from fsspec.implementations.zip import ZipFileSystem
from fsspec.spec import AbstractBufferedFile

from ._files import BinaryReader, _is_in_finalizer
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


class _CommittingArchive(ZipFileSystem):  # type: ignore[misc]  # fsspec has no type annotations.
    def close(self) -> None:
        super().close()
        if not _is_in_finalizer():
            self.fo.close()


def attach_to_archive() -> None:
    """If a ZipFileSystem is opening a writer, make its close() commit that. fsspec leaves it to a finalizer."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_code is ZipFileSystem.__init__.__code__ and type(frame.f_locals["self"]) is ZipFileSystem:
            # A bound method as an attribute would form a cycle, and so delay the finalizer that completes the archive.
            frame.f_locals["self"].__class__ = _CommittingArchive
            return
