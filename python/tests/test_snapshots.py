"""Snapshots, and views of the past."""

import datetime
import os
import pickle
import re
import signal

import pytest
from support import REPOSITORY

import cowstore


def write_text(client: cowstore.Client, path: str, text: str) -> None:
    with client.open(path, "w") as file:
        file.write(text)


def test_view_reads_compares_and_restores_a_deleted_directory(client: cowstore.Client, path: str) -> None:
    write_text(client, f"{path}/shot/a", "old")
    client.set_attributes(f"{path}/shot/a", extended_attributes={"user.state": b"approved"})
    created = client.create_snapshot(f"{path}/shot", "v1", expires=datetime.timedelta(days=1))
    assert created.expiry_time_ns == created.created_time_ns + 86400 * 10**9
    with pytest.raises(cowstore.ConflictError):
        client.create_snapshot(f"{path}/shot", "v1")
    client.remove(f"{path}/shot", recursive=True)
    assert client.list_snapshots(path) == [created]
    assert [holder.id for holder in client.purge(path).snapshots] == [created.id]

    with client.open_snapshot(f"{path}/shot/a", "v1") as view:
        client.remove_snapshot(f"{path}/shot", "v1")
        assert view.snapshot and view.snapshot.id == created.id
        assert [entry.path for entry in view.list_directory(f"{path}/shot")] == [f"{path}/shot/a"]
        assert view.get_extended_attributes(f"{path}/shot/a") == {"user.state": b"approved"}
        assert not view.exists(f"{path}/shot/b")
        assert [entry.change for entry in view.diff_trees(f"{path}/shot")] == ["removed", "removed"]
        view.clone(f"{path}/shot/a", f"{path}/copy")
        with pytest.raises(cowstore.IsDirectoryError):
            view.restore(f"{path}/shot")
        view.restore(f"{path}/shot", recursive=True)
        assert view.diff_trees(f"{path}/shot") == []
    with pytest.raises(ValueError, match="closed"):
        view.stat(f"{path}/shot")
    with pytest.raises(cowstore.NotFoundError):
        client.open_snapshot(f"{path}/shot", "v1")
    assert client.diff_trees(f"{path}/shot/a", f"{path}/copy") == []
    with client.open(f"{path}/shot/a") as file:
        assert file.read() == "old"


def test_time_of_a_change_selects_the_state_after_it(client: cowstore.Client, path: str) -> None:
    write_text(client, f"{path}/a", "old")
    write_text(client, f"{path}/a", "new")
    *_, change = client.iterate_changes(path)
    for time_ns, expected in [(change.time_ns - 1, "old"), (change.time_ns, "new")]:
        with client.open_at(time_ns) as view, view.open(f"{path}/a") as file:
            assert (view.snapshot, file.read()) == (None, expected)
    with pytest.raises(cowstore.InvalidArgumentError, match="future"):
        client.open_at(datetime.timedelta(days=-1))


def test_view_survives_pickling_and_a_crash_of_the_bridge(path: str) -> None:
    with cowstore.Client() as client:
        write_text(client, f"{path}/a", "old")
        client.create_snapshot(path, "v1")
        view = client.open_snapshot(path, "v1")
        client.remove(f"{path}/a")
        client.purge(path)
        assert pickle.loads(pickle.dumps(view)).stat(f"{path}/a").size == 3
        with view.open(f"{path}/a") as file:
            os.kill(client._launcher.get_bridge().pid, signal.SIGKILL)
            assert file.read() == "old"
        client.remove_snapshot(path, "v1")
        client.create_snapshot(path, "v1")
        with pytest.raises(cowstore.StaleError):
            pickle.loads(pickle.dumps(view))


def test_schedule_is_listed_until_it_is_disabled(client: cowstore.Client, path: str) -> None:
    client.mkdir(path)
    with pytest.raises(ValueError, match="positive"):
        client.schedule_snapshots(path, interval=datetime.timedelta(0), keep=1)
    client.schedule_snapshots(path, interval=datetime.timedelta(hours=1), keep=3)
    assert [(entry.interval_ns, entry.keep) for entry in client.list_snapshot_schedules(path)] == [(3600 * 10**9, 3)]
    client.disable_snapshot_schedule(path)
    assert client.list_snapshot_schedules(path) == []


def test_guide_example_restores_the_directory(client: cowstore.Client, capsys: pytest.CaptureFixture[str]) -> None:
    (example,) = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/guide/snapshots.md").read_text(), re.DOTALL)
    exec(example, {})
    assert capsys.readouterr().out == "[] ['added']\n"
    assert client.list_directory("/show/shot-030") == []
