"""File objects behave like local ones, and commit only complete files."""

import contextlib
import gc
import io
import os
import pathlib
import random
from collections.abc import Callable
from typing import IO, Any

import pytest
from support import read_file, write_file

import cowstore
from cowstore import Client

Opener = Callable[[Client, str], IO[Any]]
OPENERS: dict[str, Opener] = {
    "binary": lambda client, path: client.open(path, "wb"),
    "text": lambda client, path: client.open(path, "w"),
    "text wrapper": lambda client, path: io.TextIOWrapper(client.open(path, "wb"), "utf-8"),
}
each_opener = pytest.mark.parametrize("open_file", OPENERS.values(), ids=OPENERS.keys())


def write_partial_content(file: IO[Any]) -> None:
    file.write("partial" if isinstance(file, io.TextIOBase) else b"partial")
    file.flush()


@pytest.mark.parametrize("mode", ["r+b", "w+b", "a+b"])
def test_random_operations_match_a_local_file(client: Client, path: str, tmp_path: pathlib.Path, mode: Any) -> None:
    generator = random.Random(1)
    local_path = tmp_path / "model"
    local_path.write_bytes(generator.randbytes(300_000))
    write_file(client, path, local_path.read_bytes())
    with client.open(path, mode) as file, open(local_path, mode) as model:
        for _ in range(150):
            size = generator.choice([0, 1, 100, 70_000, 400_000])
            method, argument = generator.choice(
                [("read", size), ("write", generator.randbytes(size)), ("seek", size * 2), ("truncate", size * 3)]
            )
            assert getattr(file, method)(argument) == getattr(model, method)(argument)
            if mode == "a+b" or method == "truncate":
                # Until a flush, the results of a buffered file in these cases depend on the size of its buffer.
                file.flush()
                model.flush()
            assert file.tell() == model.tell()
    assert read_file(client, path) == local_path.read_bytes()


def test_content_larger_than_the_shared_memory_round_trips(client: Client, path: str) -> None:
    content = random.Random(2).randbytes((9 << 20) + 1)
    assert write_file(client, path, content).size == len(content)
    assert read_file(client, path) == content


def test_text_modes(client: Client, path: str) -> None:
    for line in ("größe\n", "終\n"):
        with client.open(pathlib.PurePosixPath(path, "é"), "a", newline="\r\n") as writer:
            writer.write(line)
    assert read_file(client, path + "/é") == "größe\r\n終\r\n".encode()
    with client.open(path + "/é") as reader:
        assert list(reader) == ["größe\n", "終\n"]


def test_reader_keeps_its_version(client: Client, path: str) -> None:
    write_file(client, path, b"old")
    with client.open(path, "rb") as reader:
        write_file(client, path, b"new")
        client.remove(path)
        assert reader.read() == b"old"


@each_opener
@pytest.mark.parametrize("manage", [lambda file: file, contextlib.closing], ids=["with", "finally"])
def test_exception_commits_nothing(client: Client, path: str, open_file: Opener, manage: Any) -> None:
    write_file(client, path, b"old")
    with pytest.raises(KeyboardInterrupt), manage(open_file(client, path)) as file:
        write_partial_content(file)
        raise KeyboardInterrupt
    assert read_file(client, path) == b"old"


@each_opener
@pytest.mark.parametrize("has_cycle", [False, True])
def test_garbage_collection_commits_nothing(client: Client, path: str, open_file: Opener, has_cycle: bool) -> None:
    references: list[Any] = [open_file(client, path)]
    write_partial_content(references[0])
    if has_cycle:
        references.append(references)
    with pytest.warns(RuntimeWarning, match="not committed"):
        del references
        gc.collect()
    assert not client.exists(path)


def test_block_fails_if_a_collected_wrapper_aborted_its_file(client: Client, path: str) -> None:
    with pytest.warns(RuntimeWarning), pytest.raises(cowstore.AbortedError), client.open(path, "wb") as file:
        io.TextIOWrapper(file, "utf-8").write("partial")
    assert not client.exists(path)


@each_opener
def test_file_opened_in_an_exception_handler_commits(client: Client, path: str, open_file: Opener) -> None:
    try:
        client.stat(path)
    except FileNotFoundError:
        file = open_file(client, path)
        file.close()
        file.close()
    assert len(client.list_history(path)) == 1


def test_failed_write_aborts_the_file(client: Client, path: str) -> None:
    with pytest.raises(cowstore.AbortedError), client.open(path, "wb") as file:
        file.seek(1 << 62)
        with pytest.raises(cowstore.InvalidArgumentError):
            file.write(bytes(1 << 20))
    assert not client.exists(path)


def test_invalid_input_raises_standard_exceptions(client: Client, path: str) -> None:
    write_file(client, path, b"content")
    untyped: Any = client
    cases: list[tuple[type[Exception], Callable[[], object]]] = [
        (FileNotFoundError, lambda: client.open(path + "-absent")),
        (FileNotFoundError, lambda: client.open(path + "-absent", "r+b")),
        (FileExistsError, lambda: client.open(path, "xb")),
        (IsADirectoryError, lambda: client.open(os.path.dirname(path))),
        (ValueError, lambda: client.stat("relative")),
        (ValueError, lambda: client.stat("/\udcff")),
        (ValueError, lambda: client.stat(path, version=-1)),
        (ValueError, lambda: untyped.open(path, "rw")),
        (TypeError, lambda: untyped.stat(path.encode())),
        (LookupError, lambda: client.open(path, "w", encoding="unknown")),
        (cowstore.Error, lambda: Client("/absent.toml")),
    ]
    for expected, call in cases:
        with pytest.raises(expected):
            call()
    assert read_file(client, path) == b"content"
