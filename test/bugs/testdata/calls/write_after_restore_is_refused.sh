#!/bin/bash
# shellcheck disable=SC2154
# Trigger: an fsspec transaction restores a directory and writes below it.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/../connectors/connectors.bash"

start_stable_cluster --block-servers 3
run_python_case <<"PYTHON"
import os
from cowstore.filesystem import CowstoreFileSystem

filesystem = CowstoreFileSystem()
filesystem.pipe_file("/r/d/v1/f", b"content")
filesystem.rm("/r/d", recursive=True)
try:
    with filesystem.transaction as transaction:
        if not is_control:
            transaction.restore("/r/d", recursive=True)
        filesystem.pipe_file("/r/d/new", b"new")
except ValueError as error:
    print(error)
PYTHON
