#!/bin/bash
# Trigger: a file from fsspec.open is in an ExitStack, and the exit of a later context raises.
# Expected (PY3): nothing is committed, as with nested blocks. Observed: the partial file is committed.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/scripts.bash"
start_cluster --catalogs 1
run_python_case "nothing was committed" <<'PYTHON'
@contextlib.contextmanager
def encode_frames(file):
    file.write(b"header")
    yield
    raise RuntimeError("the encoder failed before it wrote the frames")

filesystem.pipe("/movie", b"complete")
with contextlib.suppress(RuntimeError):
    if is_control:
        with fsspec.open("cowstore:///movie", "wb") as file, encode_frames(file):
            pass
    else:
        with contextlib.ExitStack() as stack:
            file = stack.enter_context(fsspec.open("cowstore:///movie", "wb"))
            stack.enter_context(encode_frames(file))
if (actual := filesystem.cat("/movie")) != b"complete":
    report_bug(f"the block raised, but committed {actual}")
PYTHON
