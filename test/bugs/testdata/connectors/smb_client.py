"""An SMB2 workstation for a gateway of start_samba. It needs Debian's /usr/bin/python3 with python3-impacket."""

import pathlib
import re
import struct

from impacket import smb3structs, smbconnection

READ_ACCESS, WRITE_ACCESS, DELETE_ACCESS = 0x120089, 0x120116, 0x10000
FILE_OPEN, FILE_CREATE, FILE_OVERWRITE_IF = 1, 2, 5
SHARE_NONE, SHARE_ALL = 0, 7
LOCK_SHARED, LOCK_EXCLUSIVE, UNLOCK = 0x11, 0x12, 0x4
SessionError = smbconnection.SessionError


class Workstation:
    def __init__(self, gateway, share="store"):
        port = int(re.search(r"smb ports = (\d+)", pathlib.Path(f"{gateway}.conf").read_text())[1])
        self.connection = smbconnection.SMBConnection(
            "127.0.0.1", "127.0.0.1", sess_port=port, preferredDialect=smb3structs.SMB2_DIALECT_21
        )
        self.connection.login("root", "test")
        self.share, self.tree = share, self.connection.connectTree(share)

    def open_file(self, name, access=READ_ACCESS, disposition=FILE_OPEN, share_mode=SHARE_ALL):
        return self.connection.createFile(self.tree, name, access, share_mode, creationDisposition=disposition)

    def open_writer(self, name, disposition=FILE_OVERWRITE_IF, share_mode=SHARE_ALL):
        return self.open_file(name, READ_ACCESS | WRITE_ACCESS, disposition, share_mode)

    def read_at(self, handle, offset, size):
        return self.connection.readFile(self.tree, handle, offset, size)

    def write_at(self, handle, data, offset):
        self.connection.writeFile(self.tree, handle, data, offset)

    def close_file(self, handle):
        # impacket keeps one table entry for each name, and removes it at the first close.
        server = self.connection.getSMBServer()
        server.GlobalFileTable.setdefault(server._Session["OpenTable"][handle]["FileName"], None)
        self.connection.closeFile(self.tree, handle)

    def list_root(self):
        return self.connection.listPath(self.share, "*")

    def load_file(self, name):
        handle = self.open_file(name)
        try:
            return self.read_at(handle, 0, 1 << 20)
        finally:
            self.close_file(handle)

    def save_file(self, name, data):
        handle = self.open_writer(name)
        self.write_at(handle, data, 0)
        self.close_file(handle)

    def set_lock(self, handle, flags, offset=0, length=8):
        """Return the NTSTATUS of the request. The method `lock` of impacket 0.10 does not work in Python 3."""
        server = self.connection.getSMBServer()
        packet = server.SMB_PACKET()
        packet["Command"], packet["TreeID"] = smb3structs.SMB2_LOCK, self.tree
        packet["Data"] = struct.pack("<HHI16sQQII", 48, 1, 0, handle, offset, length, flags, 0)
        return server.recvSMB(server.sendSMB(packet))["Status"]
