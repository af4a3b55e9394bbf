"""The record format that load.py writes and check.py reads."""

from typing import TypedDict

SLOT_SIZE = 1000


class Event(TypedDict, total=False):
    """One JSON line. An event is logged before its write and again at its end; the last line with an ID counts."""

    id: str  # MOUNT.WORKLOAD.PID.SEQUENCE_NUMBER, which is also the value that the event writes
    kind: str
    name: str  # a path, or PATH:SLOT_INDEX for the kind "register"
    start: float
    acknowledged: float  # when a system call that promises durability returned success
    end: float  # absent if the process was killed
    step: str  # the last system call that began
    error: str
    close_error: str
    keeps_descriptor: bool  # whether the descriptor stays open after an error
    previous: str  # register, sqlite: the value that was read
    is_read: bool  # register: the event wrote nothing
    open_id: str  # append: the event that opened the descriptor
    is_append: bool
    is_written: bool  # append: write returned success
    method: str  # claim: the system call that creates the name
    open_end: float
    value: str  # load: the ID at the start of the content
    size: int
    is_whole: bool  # load, consume: the content is exactly what one event wrote
    total: int  # sqlite: the sum of the balances


def decode_slot(content: bytes) -> str:
    return content.rstrip(b"\0 ").decode("latin1")
