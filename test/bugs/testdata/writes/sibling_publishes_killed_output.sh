#!/bin/bash
# shellcheck disable=SC2154 # common.sh assigns script_directory and is_control.
# Trigger: xargs -P2 runs two jobs into one redirection, and one is killed. xargs exits with 125.
source "$(dirname "$(realpath "$0")")/../common.sh"
source "$script_directory/writes.bash"

run_mount_case <<'PYTHON'
Path("a/output").write_bytes(b"old")
ending = "echo rest" if is_control else "kill -KILL $$"
Path("job").write_text(f'[ "$1" = 2 ] || {{ echo half; sleep 0.5; {ending}; }}')
subprocess.run(["bash", "-c", "seq 2 | xargs -n1 -P2 sh job > a/output"], stderr=subprocess.DEVNULL)
time.sleep(0.5)
if (content := Path("b/output").read_bytes()) not in (b"old", b"half\nrest\n"):
    print(f"the file is {content}")
PYTHON
