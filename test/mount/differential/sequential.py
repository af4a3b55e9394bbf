"""A random program whose processes take turns. Each call runs locally and on a mount, and must give the same result."""

import fcntl
import os
import reprlib
import signal
import time
from dataclasses import dataclass, field
from pathlib import Path

import calls
from model import FileTable, Handle
from process import ROOT_DESCRIPTOR, TIMEOUT_SECONDS, Process, start_process

FILE_NAMES, DIRECTORY_NAMES = ["f", "f.1", "g"], ["d", "e"]
MAX_ACTOR_COUNT, MAX_DESCRIPTOR_COUNT, LOCKED_REGION_SIZE = 6, 3, 8


@dataclass(eq=False)
class Actor:
    """A process on a mount, and its counterpart in the local directory."""

    mount_index: int
    local: Process
    mounted: Process
    handles: dict = field(default_factory=dict)
    directories: list = field(default_factory=lambda: [ROOT_DESCRIPTOR])

    def fork_child(self):
        local, mounted = self.local.fork_child(), self.mounted.fork_child()
        return Actor(self.mount_index, local, mounted, dict(self.handles), list(self.directories))

    def get_local_path(self, directory, name="."):
        return f"/proc/{self.local.process_id}/fd/{directory}/{name}"

    def terminate(self, status):
        self.local.terminate(status)
        self.mounted.terminate(status)


def require_equal(expected, actual):
    if expected != actual:
        raise AssertionError(f"expected={reprlib.repr(expected)} actual={reprlib.repr(actual)}")


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after {TIMEOUT_SECONDS} s")
        time.sleep(0.005)
    return result


class SequentialProgram:
    """An operation returns without a call if the guides leave its result open."""

    def __init__(self, random, local_root, mount_roots):
        self.random, self.local_root, self.mount_roots = random, local_root, mount_roots
        self.shells = [
            Actor(index, start_process(local_root), start_process(root)) for index, root in enumerate(mount_roots)
        ]
        self.actors, self.files = [], FileTable()
        self.file_names = FILE_NAMES[: random.randint(1, len(FILE_NAMES))]

    def run_steps(self, step_count):
        base_weights = {
            self.open_file: 8, self.close_file: 5, self.read_file: 8, self.write_file: 6, self.sync_file: 2,
            self.lock_file: 5, self.unlock_file: 4, self.query_lock: 1, self.change_mode: 1, self.stat_entry: 2,
            self.rename_entry: 2, self.remove_entry: 1, self.make_directory: 1, self.open_directory: 1,
            self.list_directory: 1, self.fork_actor: 1, self.end_actor: 1, self.kill_save: 0.3,
        }  # fmt: skip
        # Each seed emphasizes other operations.
        weights = [weight * self.random.choice([0.1, 1, 1, 2]) for weight in base_weights.values()]
        try:
            for operation in self.random.choices(list(base_weights), weights, k=step_count):
                for shell in self.shells:
                    if all(actor.mount_index != shell.mount_index for actor in self.actors):
                        self.actors.append(shell.fork_child())
                operation(self.random.choice(self.actors))
            while self.actors:
                self.end_actor(self.actors[0])
        finally:
            for actor in self.actors + self.shells:
                actor.terminate(-signal.SIGKILL)
            self.files.close()

    def log_event(self, actor, text):
        print(f"mount={actor.mount_index} process={actor.mounted.process_id} {text}", flush=True)

    def call_locally(self, actor, function, *arguments, **keywords):
        result = actor.local.call(function, *arguments, **keywords)
        self.log_event(actor, f"{function.__name__}{reprlib.repr(arguments)}{keywords or ''} = {reprlib.repr(result)}")
        return result

    def compare_call(self, actor, function, *arguments, **keywords):
        expected = self.call_locally(actor, function, *arguments, **keywords)
        require_equal(expected, actor.mounted.call(function, *arguments, **keywords))
        return expected

    def draw_directory(self, actor):
        """Calls in a deleted directory fail with ESTALE instead of ENOENT."""
        return self.random.choice([d for d in actor.directories if os.stat(actor.get_local_path(d)).st_nlink > 0])

    def draw_entry(self, actor, names):
        directory, name = self.draw_directory(actor), self.random.choice(names)
        return directory, name, self.files.find_file(actor.get_local_path(directory, name))

    def draw_handle(self, actor, is_eligible=lambda _: True):
        eligible = [item for item in actor.handles.items() if is_eligible(item[1])]
        return self.random.choice(eligible) if eligible else (None, None)

    def draw_size(self):
        return self.random.randrange(self.random.choice([8, 8, 8, 9000, 200_000]))

    def draw_range(self):
        return self.random.choice([(0, 0), (self.random.randrange(LOCKED_REGION_SIZE), self.random.randrange(3))])

    def open_file(self, actor):
        if len(actor.handles) == MAX_DESCRIPTOR_COUNT:
            self.close_file(actor)
        directory, name, file = self.draw_entry(actor, self.file_names)
        flags = self.random.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR])
        if flags != os.O_RDONLY:
            flags |= sum(flag for flag in (os.O_APPEND, os.O_TRUNC, os.O_DSYNC) if self.random.random() < 0.25)
        flags |= self.random.choice([0, os.O_CREAT, os.O_CREAT, os.O_CREAT | os.O_EXCL])
        if file and not flags & os.O_EXCL:
            if file.is_dirty_elsewhere(actor.mount_index) and (file.is_new or flags & os.O_TRUNC):
                return
        descriptor = self.compare_call(actor, os.open, name, flags, 0o644, dir_fd=directory)
        if isinstance(descriptor, str):
            return
        # A close waits for a child with a close-on-exec copy to call execve, which these children never do.
        for process in (actor.local, actor.mounted):
            process.call(os.set_inheritable, descriptor, True)
        handle = Handle(self.files.find_file(actor.get_local_path(directory, name)), actor, flags)
        actor.handles[descriptor] = handle
        if not file:
            handle.file.is_new = True
            handle.file.creating_mount = actor.mount_index
            handle.is_writer, handle.kept_content = True, None
        if not file or flags & os.O_TRUNC:
            handle.record_write()

    def close_file(self, actor):
        descriptor, handle = self.draw_handle(actor)
        if handle:
            self.compare_call(actor, os.close, descriptor)
            self.drop_handle(actor.handles.pop(descriptor), is_synchronous=handle.opener is actor)

    def drop_handle(self, handle, is_synchronous):
        if any(handle in actor.handles.values() for actor in self.actors):
            return
        handle.record_close()
        file, mount_index = handle.file, handle.mount_index
        if file.dirty_mount != mount_index or file.list_writers(mount_index) or file.removing_mount is not None:
            return
        if not is_synchronous:
            local_path = Path(f"/proc/self/fd/{file.local_descriptor}").resolve()
            path = self.mount_roots[1 - mount_index] / local_path.relative_to(self.local_root)
            wait_until(lambda: path.exists() and path.read_bytes() == file.read_content())
        file.record_commit(mount_index)

    def read_file(self, actor):
        descriptor, handle = self.draw_handle(actor, lambda handle: handle.is_reader)
        if handle and handle.is_current:
            self.compare_call(actor, os.lseek, descriptor, 0, os.SEEK_END)
            self.compare_call(actor, calls.read_content, descriptor)
        elif handle and handle.kept_content is not None:
            self.log_event(actor, f"read the version that descriptor {descriptor} has kept")
            require_equal(handle.kept_content, actor.mounted.call(calls.read_content, descriptor))

    def write_file(self, actor):
        descriptor, handle = self.draw_handle(actor, Handle.can_write)
        if handle:
            self.modify_content(actor, descriptor)

    def modify_content(self, actor, descriptor):
        handle, data = actor.handles[descriptor], self.random.randbytes(1 + self.draw_size() // 2).hex().encode()
        choices = [(os.pwrite, data, self.draw_size())] * 4 + [(os.ftruncate, self.draw_size())]
        if handle.file.read_content():
            choices.append((calls.write_mapping, data))
        function, *arguments = self.random.choice(choices)
        if isinstance(self.compare_call(actor, function, descriptor, *arguments), str):
            return False
        handle.record_write()
        if function is calls.write_mapping or function is os.pwrite and handle.flags & os.O_DSYNC:
            handle.file.record_commit(actor.mount_index)
        return True

    def sync_file(self, actor):
        descriptor, handle = self.draw_handle(actor, Handle.can_write)
        if handle:
            self.compare_call(actor, os.fsync, descriptor)
            handle.file.record_commit(actor.mount_index)

    def lock_file(self, actor):
        descriptor, handle = self.draw_handle(actor, Handle.can_lock)
        if not handle:
            return
        kind, lock_type = self.random.choice(calls.LOCK_KINDS), self.random.choice([fcntl.F_RDLCK, fcntl.F_WRLCK])
        request = (descriptor, kind, lock_type, *self.draw_range())
        expected = self.call_locally(actor, calls.set_lock, *request, waits=False)
        if expected == "EAGAIN" and self.random.random() < 0.8:
            require_equal("EINTR", actor.mounted.call(calls.wait_for_lock_or_signal, *request))
        else:
            waits = expected is None and handle.file.may_have_closed_locks
            require_equal(expected, actor.mounted.call(calls.set_lock, *request, waits=waits))
        if expected != "EBADF":
            handle.record_lock(kind, is_granted=expected is None)
        if expected is None and handle.can_write() and self.random.random() < 0.5:
            if self.modify_content(actor, descriptor):
                self.compare_call(actor, calls.set_lock, descriptor, kind, fcntl.F_UNLCK)
                handle.file.record_commit(actor.mount_index)

    def unlock_file(self, actor):
        descriptor, handle = self.draw_handle(actor, lambda handle: handle.uses_locks)
        if handle:
            kind = self.random.choice(calls.LOCK_KINDS)
            self.compare_call(actor, calls.set_lock, descriptor, kind, fcntl.F_UNLCK, *self.draw_range())

    def query_lock(self, actor):
        descriptor, handle = self.draw_handle(actor, lambda handle: not handle.file.may_have_closed_locks)
        if handle:
            lock_type = self.random.choice([fcntl.F_RDLCK, fcntl.F_WRLCK])
            self.compare_call(actor, calls.has_lock_conflict, descriptor, lock_type, *self.draw_range())

    def change_mode(self, actor):
        descriptor, handle = self.draw_handle(actor, Handle.can_write)
        if handle:
            self.compare_call(actor, os.fchmod, descriptor, self.random.choice([0o600, 0o640, 0o755]))
            handle.file.changing_mounts.add(actor.mount_index)

    def stat_entry(self, actor):
        directory, name, file = self.draw_entry(actor, self.file_names + [f"../{name}" for name in self.file_names])
        is_outside = directory == ROOT_DESCRIPTOR and name.startswith("..")
        if not (is_outside or file and file.is_dirty_elsewhere(actor.mount_index)):
            self.compare_call(actor, calls.describe_entry, directory, name)

    def can_remove(self, actor, file):
        return not (file and file.is_dirty_elsewhere(actor.mount_index))

    def rename_entry(self, actor):
        names = self.random.choice([FILE_NAMES, FILE_NAMES, DIRECTORY_NAMES])
        (*source, moved), (*target, replaced) = self.draw_entry(actor, names), self.draw_entry(actor, names)
        if moved and moved.is_hidden_from(actor.mount_index) or not self.can_remove(actor, replaced):
            return
        flags = self.random.choice([0, 0, 0, calls.RENAME_NOREPLACE, calls.RENAME_EXCHANGE])
        if moved and replaced and not flags and moved.may_conflict_with(replaced, actor.mount_index):
            return
        if self.compare_call(actor, calls.rename_entry, *source, *target, flags) is not None:
            return
        if moved and replaced and replaced is not moved and flags != calls.RENAME_EXCHANGE:
            replaced.removing_mount = actor.mount_index
        for file in filter(None, (moved, replaced)):
            file.changing_mounts.add(actor.mount_index)

    def remove_entry(self, actor):
        directory, name, file = self.draw_entry(actor, FILE_NAMES + DIRECTORY_NAMES)
        if not self.can_remove(actor, file):
            return
        self.compare_call(actor, os.unlink if name in FILE_NAMES else os.rmdir, name, dir_fd=directory)
        if file:
            file.removing_mount = actor.mount_index

    def make_directory(self, actor):
        directory, name, file = self.draw_entry(actor, DIRECTORY_NAMES + self.file_names[:1])
        if file or name in DIRECTORY_NAMES:
            self.compare_call(actor, os.mkdir, name, dir_fd=directory)

    def open_directory(self, actor):
        if len(actor.directories) == MAX_DESCRIPTOR_COUNT:
            self.compare_call(actor, os.close, actor.directories.pop(1))
        directory, name, _ = self.draw_entry(actor, DIRECTORY_NAMES)
        descriptor = self.compare_call(actor, os.open, name, os.O_DIRECTORY, dir_fd=directory)
        if isinstance(descriptor, int):
            actor.directories.append(descriptor)

    def list_directory(self, actor):
        directory = self.draw_directory(actor)
        hidden_names = self.files.list_hidden_names(actor.get_local_path(directory), actor.mount_index)
        self.compare_call(actor, calls.list_names, directory, hidden_names)

    def fork_actor(self, actor):
        if len(self.actors) < MAX_ACTOR_COUNT:
            self.actors.append(actor.fork_child())
            self.log_event(actor, f"fork() = {self.actors[-1].mounted.process_id}")

    def end_actor(self, actor):
        """kill_save covers a death with uncommitted writes."""
        is_saving = any(h.is_writer and h.file.dirty_mount == actor.mount_index for h in actor.handles.values())
        status = self.random.choice([0, 1] if is_saving else [0, -signal.SIGTERM, -signal.SIGKILL])
        self.log_event(actor, f"terminate({status})")
        self.actors.remove(actor)
        actor.terminate(status)
        for handle in actor.handles.values():
            self.drop_handle(handle, is_synchronous=True)

    def kill_save(self, actor):
        """A killed writer leaves the file unchanged, so it has no local counterpart. Its data gets a recovery name."""
        name, data = self.random.choice(self.file_names), self.random.randbytes(1 + self.draw_size())
        file = self.files.find_file(self.local_root / name)
        if file and (file.dirty_mount is not None or file.list_writers(actor.mount_index)):
            return
        self.log_event(actor, f"another process is killed while it saves {name}")
        writer = self.shells[actor.mount_index].mounted.fork_child()
        descriptor = writer.call(os.open, name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, dir_fd=ROOT_DESCRIPTOR)
        require_equal(len(data), writer.call(os.write, descriptor, data))
        writer.terminate(self.random.choice([-signal.SIGKILL, -signal.SIGTERM, 128 + signal.SIGINT]))
        (recovered,) = wait_until(lambda: list(self.mount_roots[actor.mount_index].glob(name + ".recovered-*")))
        require_equal(data, recovered.read_bytes())
        recovered.unlink()


def run_sequential(random, local_root, mount_roots, step_count):
    SequentialProgram(random, local_root, mount_roots).run_steps(step_count)
