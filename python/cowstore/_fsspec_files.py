"""File objects for the parts of fsspec that need more than the interface of module io."""

from typing import Any

from fsspec.spec import AbstractBufferedFile

from ._files import BinaryReader
from ._transaction import Transaction


class CacheableReader(AbstractBufferedFile):  # type: ignore[misc]  # fsspec has no type annotations.
    """Reads one version through a `cache` attribute, which blockcache:: replaces."""

    def __init__(self, filesystem: Any, path: str, reader: BinaryReader, block_size: int | None) -> None:
        self._reader = reader
        super().__init__(filesystem, path, block_size=block_size, cache_type="none", size=reader.size)

    def read(self, length: int = -1) -> Any:
        if self.cache is not None:
            self.cache.multi_fetcher = None  # It opens the path again, which may have another version by now.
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
