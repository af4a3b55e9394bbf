#!/usr/bin/env bash
# Installs the Debian packages that the tests need. With PYTHON set, that interpreter must have the Python tools.
set -euo pipefail

packages=(
	attr curl fio fuse3 gcc git hdf5-tools iproute2 jq libc6-dev nftables prometheus python3-impacket rsync samba
	samba-vfs-modules shellcheck smbclient sqlite3 strace systemd xfsprogs
)
[[ -n ${PYTHON:-} ]] ||
	packages+=(black flake8 mypy python3-fsspec python3-pip python3-pytest python3-setuptools python3-wheel)

# Installing requires root. For another user, each test that lacks its program is skipped.
"$(dirname "$0")/install-packages.sh" "${packages[@]}" || ((EUID != 0))
