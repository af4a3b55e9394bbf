"""Usage: load.py WORKLOAD MOUNT_POINT RECORD_DIRECTORY

Calls run_WORKLOAD until SIGTERM, and records each call as an event.
"""

import contextlib
import ctypes
import errno
import fcntl
import itertools
import json
import mmap
import os
import random
import signal
import sqlite3
import sys
import time
from collections import defaultdict
from collections.abc import Callable

from events import SLOT_SIZE, Event, decode_slot

LockFunction = Callable[[int, int], object]
RENAME_NOREPLACE = 1
CACHED_REGISTERS = [f"cached/{index}/{name}" for index in range(40) for name in ("link", "file", "sub", "markers")]

workload, mount_point, record_directory = sys.argv[1:4]
process_name = f"{os.path.basename(mount_point)}.{workload}.{os.getpid()}"
record_descriptor = os.open(f"{record_directory}/{process_name}.events", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
libc = ctypes.CDLL(None, use_errno=True)
is_stopping = False
directory_descriptor: int | None = None
connection: sqlite3.Connection | None = None
# These are keyed by file name. open_ids has the ID of the event that opened the descriptor.
descriptors: dict[str, int] = {}
mappings: dict[str, mmap.mmap] = {}
open_ids: dict[str, str] = {}
# These are keyed by the elements of CACHED_REGISTERS.
last_loads: dict[str, Event] = {}
marker_counts: defaultdict[str, int] = defaultdict(int)
marker_values: defaultdict[str, str] = defaultdict(str)


def log_event(event: Event) -> None:
    os.write(record_descriptor, (json.dumps(event) + "\n").encode())


def begin_event(event: Event, kind: str, name: str) -> None:
    event.update({"kind": kind, "name": name, "start": time.time()})


def set_step(event: Event, step: str) -> None:
    event["step"] = step


def open_file(name: str, flags: int) -> int:
    return os.open(name, flags, 0o644, dir_fd=directory_descriptor)


def get_descriptor(name: str, flags: int) -> int:
    if name not in descriptors:
        descriptors[name] = open_file(name, flags)
    return descriptors[name]


def close_descriptor(name: str) -> None:
    if name in mappings:
        mappings.pop(name).close()
    os.close(descriptors.pop(name))


def sleep_randomly(max_seconds: float = 0.03) -> None:
    time.sleep(random.random() * (3 if random.random() < 0.01 else max_seconds))


def create_slot_lock(offset: int) -> LockFunction:
    return lambda descriptor, mode: fcntl.lockf(descriptor, mode, SLOT_SIZE, offset)


def update_slot(event: Event, descriptor: int, offset: int) -> None:
    """Replaces the ID in a slot with the event's, and logs the previous one."""
    set_step(event, "read")
    event["previous"] = decode_slot(os.pread(descriptor, SLOT_SIZE, offset))
    sleep_randomly()
    set_step(event, "write")
    log_event(event)
    content = event["id"].encode().ljust(SLOT_SIZE)
    os.pwrite(descriptor, content, offset)
    if random.random() < 0.3:
        set_step(event, "fsync")
        os.fsync(descriptor)
        event["acknowledged"] = time.time()
    sleep_randomly()


def run_locked_update(event: Event, name: str, offset: int, lock: LockFunction) -> None:
    set_step(event, "open")
    descriptor = get_descriptor(name, os.O_RDWR)
    is_shared = random.random() < 0.2
    set_step(event, "lock")
    lock(descriptor, fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX)
    try:
        if is_shared:
            set_step(event, "read")
            event["previous"] = decode_slot(os.pread(descriptor, SLOT_SIZE, offset))
            event["is_read"] = True
        else:
            update_slot(event, descriptor, offset)
    except OSError:
        if random.random() < 0.5:
            with contextlib.suppress(OSError):
                lock(descriptor, fcntl.LOCK_UN)
                event["keeps_descriptor"] = random.random() < 0.5
        raise
    set_step(event, "unlock")
    event["keeps_descriptor"] = random.random() < 0.5
    lock(descriptor, fcntl.LOCK_UN)
    event["keeps_descriptor"] = False
    event.setdefault("acknowledged", time.time())
    if random.random() < 0.3:
        set_step(event, "close")
        close_descriptor(name)


def run_flock(event: Event) -> None:
    """Reads or updates a slot under flock."""
    begin_event(event, "register", f"flock{random.randrange(2)}:0")
    run_locked_update(event, event["name"].split(":")[0], 0, fcntl.flock)


def run_range(event: Event) -> None:
    """Reads or updates a slot under a POSIX lock on its range."""
    index = random.randrange(6)
    begin_event(event, "register", f"range:{index}")
    offset = index * SLOT_SIZE
    run_locked_update(event, "range", offset, create_slot_lock(offset))


def run_growth(event: Event) -> None:
    """Updates slots of a file that starts empty, while it holds a second range, and reopens it often."""
    index = random.randrange(8)
    begin_event(event, "register", f"claims/table{int(time.time() / 4)}:{index}")
    name, offset = event["name"].split(":")[0], index * SLOT_SIZE
    for other in [other for other in descriptors if other != name]:
        close_descriptor(other)
    descriptor = get_descriptor(name, os.O_RDWR | os.O_CREAT)
    if random.random() < 0.3:
        fcntl.lockf(descriptor, fcntl.LOCK_SH if os.getpid() % 2 else fcntl.LOCK_EX, 1, 10**6 + os.getpid())
    run_locked_update(event, name, offset, create_slot_lock(offset))


def run_mapped(event: Event) -> None:
    """Updates a locked slot through a shared mapping."""
    name, index = random.choice([("range", random.randrange(6)), ("flock0", 0)])
    begin_event(event, "register", f"{name}:{index}")
    offset = index * SLOT_SIZE
    descriptor = get_descriptor(name, os.O_RDWR)
    lock: LockFunction = fcntl.flock if name != "range" else create_slot_lock(offset)
    if name not in mappings:
        mappings[name] = mmap.mmap(descriptor, 0)
    mapping = mappings[name]
    set_step(event, "lock")
    lock(descriptor, fcntl.LOCK_EX)
    event["previous"] = decode_slot(mapping[offset : offset + SLOT_SIZE])
    log_event(event)
    sleep_randomly()
    mapping[offset : offset + SLOT_SIZE] = event["id"].encode().ljust(SLOT_SIZE)
    sleep_randomly()
    set_step(event, "unlock")
    lock(descriptor, fcntl.LOCK_UN)
    event["acknowledged"] = time.time()


def run_optimistic(event: Event) -> None:
    """Updates a slot without a lock, so a concurrent update must be a conflict."""
    begin_event(event, "register", "optimistic:0")
    set_step(event, "open")
    update_slot(event, get_descriptor("optimistic", os.O_RDWR), 0)
    set_step(event, "close")
    close_descriptor("optimistic")
    event.setdefault("acknowledged", time.time())
    time.sleep(random.random() * 0.2)


def run_lockfile(event: Event) -> None:
    """Updates a file as Git does. A failure can leave the lock file, so the name changes every 8 s."""
    begin_event(event, "register", f"claims/ref{int(time.time() / 8)}:0")
    name = event["name"].split(":")[0]
    set_step(event, "create")
    descriptor = get_descriptor(name + ".lock", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
    set_step(event, "read")
    try:
        event["previous"] = read_file(name).decode().rstrip()
    except FileNotFoundError:
        event["previous"] = ""
    set_step(event, "write")
    log_event(event)
    os.write(descriptor, event["id"].encode())
    closes_first = random.random() < 0.7
    if closes_first:
        set_step(event, "close")
        close_descriptor(name + ".lock")
    set_step(event, "rename")
    os.rename(name + ".lock", name, src_dir_fd=directory_descriptor, dst_dir_fd=directory_descriptor)
    if not closes_first:
        set_step(event, "close")
        close_descriptor(name + ".lock")
    event["acknowledged"] = time.time()


def run_rewrite(event: Event) -> None:
    """Rewrites or appends to a file under flock, with O_CREAT on a name that changes every 8 s."""
    begin_event(event, "register", f"claims/state{int(time.time() / 8)}:-1")
    name = event["name"].split(":")[0]
    is_append = random.random() < 0.5
    set_step(event, "open")
    descriptor = get_descriptor(name, os.O_RDWR | os.O_CREAT | (os.O_APPEND if is_append else 0))
    set_step(event, "lock")
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    set_step(event, "read")
    event["previous"] = (
        os.pread(descriptor, SLOT_SIZE, max(os.fstat(descriptor).st_size - SLOT_SIZE, 0)).decode().rstrip()
    )
    event["is_append"] = is_append
    set_step(event, "write")
    log_event(event)
    if not is_append:
        os.ftruncate(descriptor, 0)
    sleep_randomly()
    os.write(descriptor, event["id"].encode().ljust(SLOT_SIZE))
    sleep_randomly()
    if random.random() < 0.5:
        set_step(event, "unlock")
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    else:
        set_step(event, "fsync")
        os.fsync(descriptor)
    event["acknowledged"] = time.time()
    set_step(event, "close")
    close_descriptor(name)


def run_append(event: Event) -> None:
    """Appends one line with O_APPEND."""
    begin_event(event, "append", f"log{random.randrange(2)}")
    name = event["name"]
    set_step(event, "open")
    if name not in descriptors:
        open_ids[name] = event["id"]
    descriptor = get_descriptor(name, os.O_WRONLY | os.O_APPEND)
    event["open_id"] = open_ids[name]
    set_step(event, "write")
    log_event(event)
    line = f"<{event['id']} {'x' * random.choice([0, 0, 0, 50, 3000])}>\n".encode()
    assert os.write(descriptor, line) == len(line)
    event["is_written"], event["keeps_descriptor"] = True, random.random() < 0.8
    draw = random.random()
    if draw < 0.15:
        set_step(event, "fsync")
        os.fsync(descriptor)
    elif draw < 0.25:
        set_step(event, "close")
        close_descriptor(name)
    if draw < 0.25:
        event["acknowledged"] = time.time()
    time.sleep(random.random() * 0.1)


def rename_without_replacing(source: str, target: str) -> None:
    if libc.renameat2(directory_descriptor, source.encode(), directory_descriptor, target.encode(), RENAME_NOREPLACE):
        raise OSError(ctypes.get_errno(), "renameat2")


def write_file(event: Event, name: str, flags: int, content: bytes) -> None:
    set_step(event, "open")
    descriptor = get_descriptor(name, os.O_WRONLY | os.O_CREAT | flags)
    event["open_end"] = time.time()
    set_step(event, "write")
    log_event(event)
    for offset in range(0, len(content), 20000):
        os.write(descriptor, content[offset : offset + 20000])
    sleep_randomly()
    set_step(event, "close")
    close_descriptor(name)


def run_claim(event: Event) -> None:
    """Competes with the other mounts for the exclusive creation of a name."""
    time.sleep(0.25 - time.time() % 0.25)
    begin_event(event, "claim", f"claims/{int(time.time() * 4)}")
    name = event["name"]
    event["method"] = method = random.choice(["create", "create", "mkdir", "symlink", "rename"])
    log_event(event)
    if method == "create":
        write_file(event, name, os.O_EXCL, event["id"].encode())
    elif method == "mkdir":
        os.mkdir(name, dir_fd=directory_descriptor)
    elif method == "symlink":
        os.symlink(event["id"], name, dir_fd=directory_descriptor)
    else:
        write_file(event, "scratch/" + event["id"], 0, event["id"].encode())
        set_step(event, "rename")
        rename_without_replacing("scratch/" + event["id"], name)
    event["acknowledged"] = time.time()


def generate_content(identifier: str) -> bytes:
    generator = random.Random(identifier)
    return identifier.encode().ljust(64) + generator.randbytes(generator.choice([10, 5000, 70000, 200000]))


def read_file(name: str) -> bytes:
    with open(open_file(name, os.O_RDONLY), "rb") as file:
        return file.read()


def run_save(event: Event) -> None:
    """Reads a whole file, or saves it by truncation or by rename."""
    begin_event(event, random.choice(["save", "load", "load"]), random.choice(["saves/direct", "saves/renamed"]))
    name = event["name"]
    if event["kind"] == "load":
        content = read_file(name)
        event["value"] = content[:64].decode("latin1").rstrip()
        event["is_whole"], event["size"] = content == generate_content(event["value"]), len(content)
        return
    log_event(event)
    if name.endswith("direct"):
        write_file(event, name, os.O_TRUNC, generate_content(event["id"]))
    else:
        # A name that ends in .tmp would stay pinned for 10 minutes after a failed rename.
        write_file(event, f"{name}.tmp.{event['id']}", os.O_EXCL, generate_content(event["id"]))
        set_step(event, "rename")
        log_event(event)
        os.rename(f"{name}.tmp.{event['id']}", name, src_dir_fd=directory_descriptor, dst_dir_fd=directory_descriptor)
    event["acknowledged"] = time.time()
    time.sleep(random.random() * 0.2)


def get_marker_path(name: str) -> str:
    return f"{name}/{marker_counts[name]}"


def read_cached_register(name: str) -> str:
    """Returns the ID in a symlink, in an attribute of a file or a directory, or in the last of a series of symlinks."""
    if name.endswith("link"):
        return os.readlink(name, dir_fd=directory_descriptor)
    if not name.endswith("markers"):
        return os.getxattr(f"/proc/self/fd/{directory_descriptor}/{name}", "user.id").decode()
    with contextlib.suppress(FileNotFoundError):
        while True:
            marker_values[name] = os.readlink(get_marker_path(name), dir_fd=directory_descriptor)
            marker_counts[name] += 1
    return marker_values[name]


def run_change(event: Event) -> None:
    """Writes one of CACHED_REGISTERS. Each directory changes so rarely that the mounts cache it."""
    begin_event(event, "save", random.choice(CACHED_REGISTERS))
    name = event["name"]
    log_event(event)
    if name.endswith("link"):
        os.symlink(event["id"], f"{name}.{event['id']}", dir_fd=directory_descriptor)
        os.rename(f"{name}.{event['id']}", name, src_dir_fd=directory_descriptor, dst_dir_fd=directory_descriptor)
    elif name.endswith("markers"):
        read_cached_register(name)
        os.symlink(event["id"], get_marker_path(name), dir_fd=directory_descriptor)
    else:
        os.setxattr(f"/proc/self/fd/{directory_descriptor}/{name}", "user.id", event["id"].encode())
    event["acknowledged"] = time.time()
    time.sleep(random.random() * 0.4)


def run_watch(event: Event) -> None:
    """Reads CACHED_REGISTERS without opening a file. Of equal values in a row, only the last one is logged."""
    begin_event(event, "watch", "")
    for name in CACHED_REGISTERS * 10:
        load: Event = {"id": f"{process_name}.{name}.{time.time_ns()}", "is_whole": True}
        begin_event(load, "load", name)
        try:
            load["value"] = read_cached_register(name)
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.ENODATA):
                raise
            load["value"] = ""
        load["end"] = time.time()
        if name in last_loads and last_loads[name]["value"] != load["value"]:
            log_event(last_loads[name])
        last_loads[name] = load


def run_queue(event: Event) -> None:
    """Renames a file into a directory, or competes to remove the first one."""
    begin_event(event, random.choice(["produce", "consume", "consume"]), "")
    if event["kind"] == "produce":
        event["name"] = event["id"]
        write_file(event, "scratch/" + event["id"], os.O_EXCL, generate_content(event["id"])[:5000])
        set_step(event, "rename")
        os.rename(
            "scratch/" + event["id"],
            "queue/" + event["id"],
            src_dir_fd=directory_descriptor,
            dst_dir_fd=directory_descriptor,
        )
    else:
        names = sorted(os.listdir(get_descriptor("queue", os.O_RDONLY)))
        close_descriptor("queue")
        if not names:
            return
        event["name"] = name = names[0]
        set_step(event, "rename")
        log_event(event)
        if random.random() < 0.3:
            os.unlink("queue/" + name, dir_fd=directory_descriptor)
        else:
            os.rename(
                "queue/" + name,
                "scratch/" + event["id"],
                src_dir_fd=directory_descriptor,
                dst_dir_fd=directory_descriptor,
            )
            event["acknowledged"] = time.time()
            set_step(event, "read")
            event["is_whole"] = read_file("scratch/" + event["id"]) == generate_content(name)[:5000]
            os.unlink("scratch/" + event["id"], dir_fd=directory_descriptor)
    event.setdefault("acknowledged", time.time())


def run_sqlite(event: Event) -> None:
    """Runs one SQLite transaction, which keeps the sum of the balances at 0."""
    global connection
    begin_event(event, "sqlite", "database")
    try:
        if not connection:
            connection = sqlite3.connect(f"{mount_point}/database/bank.db", timeout=3, isolation_level=None)
            connection.execute("pragma journal_mode=" + os.environ.get("JOURNAL_MODE", "delete"))
        set_step(event, "begin")
        connection.execute("begin immediate")
        set_step(event, "read")
        event["total"] = connection.execute("select sum(balance) from accounts").fetchone()[0]
        event["previous"] = connection.execute("select id from head").fetchone()[0]
        set_step(event, "write")
        connection.execute("update head set id = ?", [event["id"]])
        connection.execute("insert into transfers values (?, ?)", [event["id"], event["previous"]])
        for amount in (7, -7):
            connection.execute("update accounts set balance = balance + ? where id = ?", [amount, random.randrange(40)])
        set_step(event, "commit")
        log_event(event)
        connection.execute("commit")
        event["acknowledged"] = time.time()
        time.sleep(random.random() * 0.3)
    except sqlite3.Error as error:
        event["error"] = f"{error.sqlite_errorname}: {error}"
    if connection and ("error" in event or random.random() < 0.2):
        with contextlib.suppress(sqlite3.Error):
            connection.close()
        connection = None


def request_stop(*_: object) -> None:
    global is_stopping
    is_stopping = True


def open_work_directory() -> int | None:
    """Opens the only child of /work, which the fault move_directory renames. Returns None after an error."""
    try:
        return os.open(f"{mount_point}/work/{os.listdir(mount_point + '/work')[0]}", os.O_RDONLY)
    except OSError:
        return None


def close_all_descriptors(event: Event) -> None:
    for name in list(descriptors):
        try:
            close_descriptor(name)
        except OSError as error:
            event["close_error"] = errno.errorcode[error.errno or 0]


def main() -> None:
    global directory_descriptor
    signal.signal(signal.SIGTERM, request_stop)
    signal.signal(signal.SIGHUP, lambda *_: None)  # The fault interrupt_workers sends it.
    run_workload = globals()["run_" + workload]
    sequence_numbers = itertools.count(1)
    while not is_stopping:
        if directory_descriptor is None:
            time.sleep(0.1)
            directory_descriptor = open_work_directory()
            continue
        event: Event = {"id": f"{process_name}.{next(sequence_numbers)}"}
        try:
            run_workload(event)
        except OSError as error:
            event["error"] = errno.errorcode[error.errno or 0]
            is_disconnected = error.errno in (errno.ENOTCONN, errno.ECONNABORTED)
            if is_disconnected or not event.get("keeps_descriptor"):
                close_all_descriptors(event)
            if is_disconnected:
                os.close(directory_descriptor)
                directory_descriptor = None
        event["end"] = time.time()
        log_event(event)
        time.sleep(random.random() * (0.2 if "error" in event else 0.05))
    close_all_descriptors({})
    for load in last_loads.values():
        log_event(load)


if __name__ == "__main__":
    main()
