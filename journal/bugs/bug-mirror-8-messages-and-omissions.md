# mirror-8: misleading errors, and snapshots that are omitted without a warning

Status: open

- `mirror status` with a read grant at the destination exits 5 while data is pending, and names a file of the staging directory.
- A path whose parent is a symlink at the source "does not exist". Other commands follow such a symlink.
- Undoing a foreign write with `restore` does not let the mirror resume, although the content is equal again. `--overwrite` does.
- `--follow` exits 3 if the mirrored directory itself is removed, and does not resume after `restore -r` unless it is started again, as the systemd unit does. The destination keeps the directory.
- A user's snapshot whose name begins with `.mirror-` is not copied. Nor is one that was taken outside the mirror's grant before its directory was moved in. Neither causes a warning.
- The alerts name no path, and no command lists a cluster's mirrors.
