#!/bin/bash
# shellcheck disable=SC2154
# rollouts-4: the response to `grant alice write /show` is lost. Another administrator sees the grant and removes it.
# The first command then resends its request, a leader of v0.1.0 applies it again, and alice can write (C5, A2).
# Control: the response is only delayed.
source "$(dirname "$(realpath "$0")")/../common.sh"
build_release
cluster_command=cowstore-v0.1.0 start_cluster --catalogs 1
cowstore user add alice --output alice.toml >/dev/null && cowstore mkdir /show >/dev/null || report_setup_error "no user"

python3 - "$is_control" <<'PYTHON' || report_setup_error "a grant command failed"
import contextlib, json, os, pathlib, re, socket, subprocess, sys, threading

def run_command(*arguments):
    return json.loads(subprocess.check_output(["cowstore", *arguments, "--json"]))

def remove_visible_grant():
    """Return True for the first response after the grant has taken effect."""
    with mutex:
        if was_removed.is_set() or not any(user["grants"] for user in run_command("user", "ls")):
            return False
        run_command("grant", "alice", "none", "/show")
        was_removed.set()
        return True

def forward_bytes(source, destination, is_response):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if is_response and remove_visible_grant() and sys.argv[1] == "false":
                break
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)

def accept_connections():
    while True:
        client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", catalog_port))
        for arguments in (client, server, False), (server, client, True):
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

mutex, was_removed, listener = threading.Lock(), threading.Event(), socket.create_server(("127.0.0.1", 0))
configuration = pathlib.Path(os.environ["COWSTORE_CONFIG"]).read_text()
catalog_port = int(re.search(r"catalogs.*:(\d+)", configuration)[1])
pathlib.Path("proxied.toml").write_text(configuration.replace(f":{catalog_port}", f":{listener.getsockname()[1]}"))
threading.Thread(target=accept_connections, daemon=True).start()
run_command("grant", "alice", "write", "/show", "--config", "proxied.toml", "--timeout", "90s")
sys.exit(not was_removed.is_set())
PYTHON
cowstore user ls
! cowstore mkdir /show/shot --config alice.toml || report_bug "alice writes after her only grant was seen and removed"
report_pass "the removed grant stayed removed"
