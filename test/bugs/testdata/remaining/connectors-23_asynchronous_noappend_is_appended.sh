#!/bin/bash
# Trigger: an io_submit with RWF_NOAPPEND on an O_APPEND descriptor (x86-64).
# Expected (M27): the bytes land at the offset. Observed: they are appended.
source "$(dirname "$(realpath "$0")")/../common.sh"
start_cluster
start_mount a
printf 0123456789 > a/log
python3 - "$is_control" <<'PYTHON' || report_setup_error "the program failed"
import ctypes, os, struct, sys
IO_SETUP, IO_GETEVENTS, IO_SUBMIT, IOCB_CMD_PWRITE, RWF_NOAPPEND = 206, 208, 209, 1, 0x20
call, context, data = ctypes.CDLL(None).syscall, ctypes.c_ulong(), ctypes.create_string_buffer(b"AA")
descriptor = os.open("a/log", os.O_WRONLY | (0 if sys.argv[1] == "true" else os.O_APPEND))
request = struct.pack("QIIHhIQQqQII", 0, 0, RWF_NOAPPEND, IOCB_CMD_PWRITE, 0, descriptor, ctypes.addressof(data), 2, 0, 0, 0, 0)
assert call(IO_SETUP, 1, ctypes.byref(context)) == 0
assert call(IO_SUBMIT, context, 1, ctypes.byref(ctypes.c_char_p(request))) == 1
assert call(IO_GETEVENTS, context, 1, 1, ctypes.create_string_buffer(32), None) == 1
os.close(descriptor)
PYTHON
[ "$(cat a/log)" = AA23456789 ] || report_bug "the file holds $(cat a/log)"
report_pass "the bytes landed at the offset"
