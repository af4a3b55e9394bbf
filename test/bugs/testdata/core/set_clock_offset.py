#!/usr/bin/env python3
"""Usage: set_clock_offset.py PID SECONDS. Offsets CLOCK_REALTIME for one x86-64 process, and for no other.

It redirects clock_gettime in that process's private copy of the vDSO. The executable and the
machine's clock are unchanged.
"""
import ctypes
import os
import struct
import sys

PTRACE_PEEKTEXT, PTRACE_POKETEXT, PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 1, 4, 17, 0x4206, 0x4207
pid, seconds = map(int, sys.argv[1:])
libc = ctypes.CDLL(None, use_errno=True)
libc.ptrace.argtypes, libc.ptrace.restype = [ctypes.c_ulong] * 4, ctypes.c_ulong


def call_ptrace(request, address=0, data=0):
    ctypes.set_errno(0)
    result = libc.ptrace(request, pid, address, data)
    if ctypes.get_errno():
        sys.exit(f"ptrace request={request} pid={pid}: {os.strerror(ctypes.get_errno())}")
    return result


def find_vdso(process):
    line = next(line for line in open(f"/proc/{process}/maps") if "[vdso]" in line)
    return [int(bound, 16) for bound in line.split()[0].split("-")]


def write_code(address, code):
    for offset in range(0, len(code), 8):
        word = code[offset : offset + 8]
        word += call_ptrace(PTRACE_PEEKTEXT, address + offset).to_bytes(8, "little")[len(word) :]
        call_ptrace(PTRACE_POKETEXT, address + offset, int.from_bytes(word, "little"))


start, end = find_vdso(pid)
entry = (
    start
    + ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value
    - find_vdso("self")[0]
)
stub = end - 32
call_ptrace(PTRACE_SEIZE)
call_ptrace(PTRACE_INTERRUPT)
os.waitpid(pid, 0)
# mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz return; mov rdx, [seconds]; add [rsi], rdx; return: ret
write_code(stub, bytes.fromhex("b8e4000000 0f05 85ff 750a 488b1506000000 480116 c3 9090") + struct.pack("<q", seconds))
write_code(entry, b"\xe9" + struct.pack("<i", stub - entry - 5))
call_ptrace(PTRACE_DETACH)
