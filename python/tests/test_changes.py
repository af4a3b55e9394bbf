"""The change log."""

import datetime
import re

import pytest
from support import REPOSITORY

import cowstore


def test_changes_resume_from_a_cursor_or_time(client: cowstore.Client, path: str) -> None:
    client.mkdir(path)
    with client.begin() as transaction:
        transaction.symlink("target", f"{path}/a")
        transaction.rename(f"{path}/a", f"{path}/b")
    changes = list(client.iterate_changes(path))
    assert [(change.operation, change.old_path, change.path, change.ends_commit) for change in changes] == [
        ("added", None, path, True),
        ("added", None, f"{path}/a", False),
        ("renamed", f"{path}/a", f"{path}/b", True),
    ]
    assert list(client.iterate_changes(path, after=changes[0].cursor)) == changes[1:]
    assert list(client.iterate_changes(path, since=changes[1].time - datetime.timedelta(microseconds=1))) == changes[1:]
    assert list(client.iterate_changes(path, since=datetime.timedelta(days=1))) == changes
    assert list(client.iterate_changes(path, after=client.get_cursor(path))) == []


def test_invalid_start_is_refused(client: cowstore.Client) -> None:
    with pytest.raises(cowstore.InvalidArgumentError, match="cursor"):
        next(client.iterate_changes("/", after="12"))
    with pytest.raises(ValueError, match="excludes"):
        client.iterate_changes("/", after=client.get_cursor("/"), since=datetime.timedelta(0))


def test_guide_example_follows_the_log(capsys: pytest.CaptureFixture[str]) -> None:
    (example,) = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/guide/change-log.md").read_text(), re.DOTALL)
    exec(example, {})
    assert capsys.readouterr().out.endswith(("added /show\n", "added /show/shot-020\n"))
