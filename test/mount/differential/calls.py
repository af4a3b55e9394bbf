"""System calls that the generated programs make and the os module lacks in this form."""

import ctypes
import fcntl
import mmap
import os
import signal
import stat
import struct

MAX_FILE_SIZE = 1 << 24
RENAME_NOREPLACE, RENAME_EXCHANGE = 1, 2
FLOCK_STRUCT = struct.Struct("hhqqi4x")
FLOCK_OPERATIONS = {fcntl.F_RDLCK: fcntl.LOCK_SH, fcntl.F_WRLCK: fcntl.LOCK_EX, fcntl.F_UNLCK: fcntl.LOCK_UN}
# The non-blocking and the blocking command of each kind of range lock.
FCNTL_COMMANDS = {"posix": (fcntl.F_SETLK, fcntl.F_SETLKW), "ofd": (fcntl.F_OFD_SETLK, fcntl.F_OFD_SETLKW)}
LOCK_KINDS = ["flock", *FCNTL_COMMANDS]

libc = ctypes.CDLL(None, use_errno=True)


def check_result(result):
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


def set_lock(descriptor, kind, lock_type, start=0, length=0, waits=True):
    """Lock or unlock. Unlike the fcntl module, this does not repeat the call after EINTR."""
    if kind == "flock":
        check_result(libc.flock(descriptor, FLOCK_OPERATIONS[lock_type] | (0 if waits else fcntl.LOCK_NB)))
    else:
        request = FLOCK_STRUCT.pack(lock_type, os.SEEK_SET, start, length, 0)
        check_result(libc.fcntl(descriptor, FCNTL_COMMANDS[kind][waits], request))


def set_signal_interval(seconds):
    """Make SIGALRM interrupt this process periodically. 0 stops it."""
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, seconds, seconds)


def wait_for_lock_or_signal(*arguments):
    set_signal_interval(0.005)
    try:
        set_lock(*arguments)
    finally:
        set_signal_interval(0)


def has_lock_conflict(descriptor, lock_type, start, length):
    reply = fcntl.fcntl(descriptor, fcntl.F_GETLK, FLOCK_STRUCT.pack(lock_type, os.SEEK_SET, start, length, 0))
    return FLOCK_STRUCT.unpack(reply)[0] != fcntl.F_UNLCK


def rename_entry(source_directory, source, target_directory, target, flags):
    check_result(libc.renameat2(source_directory, source.encode(), target_directory, target.encode(), flags))


def read_content(descriptor):
    return os.pread(descriptor, MAX_FILE_SIZE, 0)


def write_mapping(descriptor, data):
    with mmap.mmap(descriptor, 0) as mapping:
        mapping.write(data[: len(mapping)])
        mapping.flush()


def describe_entry(directory, name):
    status = os.stat(name, dir_fd=directory)
    return stat.filemode(status.st_mode), stat.S_ISREG(status.st_mode) and status.st_size


def list_names(directory, ignored_names):
    return sorted(set(os.listdir(directory)) - ignored_names)
