"""Usage: mapper.py FILE STEP... Maps FILE, closes the descriptor (mmap.mmap would keep one), and runs the steps."""

import ctypes
import mmap
import os
import signal
import sys

SYNC_FILE_RANGE_WRITE_AND_WAIT = 7

libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
length, zero = ctypes.c_size_t(3), ctypes.c_int64(0)
writer, reader = os.open(sys.argv[1], os.O_RDWR), os.open(sys.argv[1], os.O_RDONLY)
address = ctypes.c_void_p(libc.mmap(None, length, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, writer, zero))
os.close(writer)


def continue_in_child():
    """Returns in a child, once the parent has unmapped the file."""
    read_end, write_end = os.pipe()
    if os.fork():
        libc.munmap(address, length)
        os.write(write_end, b"\n")
        os.wait()
        os._exit(0)
    os.read(read_end, 1)


def start_idle_child():
    """Starts a child that keeps the mapping until this process has ended."""
    read_end, write_end = os.pipe()
    if os.fork() == 0:
        os.close(write_end)
        os.read(read_end, 1)
        os._exit(0)


STEPS = {
    "write": lambda: ctypes.memmove(address, b"new", length),
    "writeback": lambda: libc.sync_file_range(reader, zero, zero, SYNC_FILE_RANGE_WRITE_AND_WAIT),
    "unmap": lambda: libc.munmap(address, length),
    "kill": lambda: os.kill(os.getpid(), signal.SIGKILL),
    "fork": continue_in_child,
    "share": start_idle_child,
}
for step in sys.argv[2:]:
    STEPS[step]()
os._exit(0)
