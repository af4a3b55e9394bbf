#!/usr/bin/env bash
# Usage: scripts/release.sh OUTPUT_DIRECTORY
# Builds cowstore-VERSION-linux-GOARCH.tar.gz, which unpacks into /usr/local, and its SHA-256 checksum.
set -euo pipefail
umask 022
export CGO_ENABLED=0

mkdir -p "${1:?usage: $0 OUTPUT_DIRECTORY}"
output_directory=$(realpath "$1")
staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
cd "$(dirname "$0")/.."
archive_name=cowstore-$(<internal/base/release/VERSION)-linux-$(go env GOARCH).tar.gz

# Completions come from a program for this machine, also in a cross build.
install_completion() {
  GOARCH='' go run ./cmd/cowstore completion "$1" | install -D -m 644 /dev/stdin "$staging/share/$2"
}

go build -o "$staging/bin/cowstore" ./cmd/cowstore
install_completion bash bash-completion/completions/cowstore
install_completion zsh zsh/site-functions/_cowstore
install_completion fish fish/vendor_completions.d/cowstore.fish
install -D -m 644 -t "$staging/lib/systemd/system" deploy/systemd/*@.service
install -D -m 644 -t "$staging/lib/systemd/user" deploy/systemd/cowstore-mount.service
install -D -m 644 deploy/systemd/sysusers.conf "$staging/lib/sysusers.d/cowstore.conf"
install -D -m 644 -t "$staging/share/cowstore" deploy/prometheus/alerts.yml deploy/grafana/dashboard.json
install -D -m 644 -t "$staging/share/doc/cowstore" README.md KNOWN_ISSUES.md CHANGELOG.md LICENSE
cp -r --no-preserve=mode docs "$staging/share/doc/cowstore"

cd "$output_directory"
tar -C "$staging" --owner=0 --group=0 --sort=name -czf "$archive_name" bin lib share
sha256sum "$archive_name" | tee "$archive_name.sha256"
