"""The setuptools commands that put the Go binary into the wheel."""

import os
import shutil
import subprocess
import sysconfig

from setuptools.command.build_py import build_py
from wheel.bdist_wheel import bdist_wheel


class BuildPackage(build_py):
    """Builds the static cowstore binary beside the Python modules."""

    def run(self):
        if shutil.which("go") is None:
            raise SystemExit("building cowstore from source needs `go` on PATH; install Go, or install a wheel")
        super().run()
        binary_path = os.path.join(self.build_lib, "cowstore", "bin", "cowstore")
        command = ["go", "build", "-trimpath", "-ldflags=-s -w", "-o", binary_path, "./cmd/cowstore"]
        subprocess.run(command, env={**os.environ, "CGO_ENABLED": "0"}, check=True)


class BuildWheel(bdist_wheel):
    """Tags the wheel for this platform and any Python 3."""

    def initialize_options(self):
        super().initialize_options()
        self.plat_name = sysconfig.get_platform()
