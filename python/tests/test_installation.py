"""pip installs the package without an index, and the guide's examples run against the installed copy."""

import pathlib
import re
import shutil
import sys

import pytest
from support import REPOSITORY, run_command

from cowstore import Client

OFFLINE_OPTIONS = ("--no-index", "--no-build-isolation", "--no-cache-dir")


def create_git_repository(directory: pathlib.Path) -> str:
    """Commit a copy of the working tree, and return its URL."""
    shutil.copytree(REPOSITORY, directory, ignore=shutil.ignore_patterns(".git", ".*_cache", "bin", "build", "dist"))
    identity = ("-c", "user.name=test", "-c", "user.email=test@example.invalid", "-c", "commit.gpgsign=false")
    for arguments in (("init", "-q"), ("add", "."), ("commit", "-qm", "Add the working tree")):
        run_command("git", *identity, *arguments, directory=directory)
    return "git+" + directory.as_uri()


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_guide_runs_after_installation(
    client: Client, tmp_path: pathlib.Path, monkeypatch: pytest.MonkeyPatch, source: str
) -> None:
    run_command(sys.executable, "-m", "venv", "--system-site-packages", "--without-pip", tmp_path / "venv")
    python = tmp_path / "venv/bin/python"
    if source == "wheel":
        run_command(python, "-m", "pip", "wheel", *OFFLINE_OPTIONS, "--wheel-dir", tmp_path, REPOSITORY)
        (requirement,) = map(str, tmp_path.glob("cowstore-*-py3-none-linux_*.whl"))
    else:
        requirement = create_git_repository(tmp_path / "repository")
    run_command(python, "-m", "pip", "install", *OFFLINE_OPTIONS, requirement)
    assert list(tmp_path.glob("venv/lib/*/site-packages/cowstore/py.typed"))
    version = (REPOSITORY / "internal/base/release/VERSION").read_text().strip()
    assert list(tmp_path.glob(f"venv/lib/*/site-packages/cowstore-{version}.dist-info"))

    monkeypatch.delenv("COWSTORE_BINARY")
    examples = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/guide/python.md").read_text(), re.DOTALL)
    run_command(python, "-c", "\n".join(examples), directory=tmp_path)
    assert client.rename("/guide", f"/guide-{source}").type == "directory"
