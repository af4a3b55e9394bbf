"""Child processes that make one system call at a time for the sequential program."""

import errno
import os
import select
import signal
import traceback
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from multiprocessing.reduction import recv_handle, send_handle

# Only a hang reaches this timeout, even on a loaded machine.
TIMEOUT_SECONDS = 60
CONNECTION_DESCRIPTOR, ROOT_DESCRIPTOR = 3, 4


class Process:
    """The driver's end of a child process. Equal calls give equal descriptor numbers in any two of them."""

    def __init__(self, connection):
        self.connection = connection
        self.process_id = self.call(os.getpid)
        self.process_descriptor = os.pidfd_open(self.process_id)

    def call(self, function, *arguments, **keywords):
        """Return the function's result in the process, or the name of its errno."""
        self.connection.send((function, arguments, keywords))
        if not self.connection.poll(TIMEOUT_SECONDS):
            raise TimeoutError(f"{function.__name__} has not returned after {TIMEOUT_SECONDS} s")
        return self.connection.recv()

    def fork_child(self):
        driver_end, child_end = Pipe()
        self.connection.send((os.fork, (), {}))
        with child_end:
            send_handle(self.connection, child_end.fileno(), self.process_id)
        return Process(driver_end)

    def terminate(self, status):
        """Exit with status, or die by the signal -status, and wait for the end."""
        if status < 0:
            signal.pidfd_send_signal(self.process_descriptor, -status)
        else:
            self.connection.send((os._exit, (status,), {}))
        if not select.select([self.process_descriptor], [], [], TIMEOUT_SECONDS)[0]:
            raise TimeoutError(f"process {self.process_id} has not ended after {TIMEOUT_SECONDS} s")
        os.close(self.process_descriptor)
        self.connection.close()


def start_process(root):
    """Return a process that has the directory root open as ROOT_DESCRIPTOR."""
    driver_end, child_end = Pipe()
    if os.fork() == 0:
        try:
            os.dup2(child_end.fileno(), CONNECTION_DESCRIPTOR)
            os.closerange(ROOT_DESCRIPTOR, os.sysconf("SC_OPEN_MAX"))
            os.open(root, os.O_RDONLY)
            serve_calls(Connection(CONNECTION_DESCRIPTOR))
        except Exception:
            traceback.print_exc()
        finally:
            os._exit(1)
    child_end.close()
    return Process(driver_end)


def serve_calls(connection):
    while True:
        function, arguments, keywords = connection.recv()
        if function is os.fork:
            child_end = recv_handle(connection)
            if os.fork() == 0:
                os.dup2(child_end, CONNECTION_DESCRIPTOR)
            os.close(child_end)
            continue
        try:
            result = function(*arguments, **keywords)
        except OSError as error:
            result = errno.errorcode[error.errno]
        connection.send(result)
