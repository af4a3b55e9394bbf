#!/usr/bin/env bash
# Usage: go_install.sh SOURCE_DIRECTORY WORK_DIRECTORY MODULE VERSION
# Commits the source to a new git repository, and runs `go install` from it into WORK_DIRECTORY/bin.
set -euo pipefail
source_directory=$(realpath "$1") work_directory=$2 module=$3 version=$4
repository=$work_directory/cowstore.git
download_cache=$(go env GOMODCACHE)/cache/download
PATH=$(go env GOROOT)/bin:$PATH
cd "$work_directory"

export GIT_CONFIG_GLOBAL=$work_directory/gitconfig GIT_CONFIG_NOSYSTEM=1 GIT_ALLOW_PROTOCOL=file
git config --global user.name test
git config --global user.email test@example.invalid
git config --global "url.file://$repository.insteadOf" "https://$module"
git init --quiet --bare "$repository"
git --git-dir "$repository" --work-tree "$source_directory" add --all
git --git-dir "$repository" --work-tree "$source_directory" commit --quiet --message Release
git --git-dir "$repository" tag "$version"

# `go install` also looks for modules at the package's other path prefixes. GONOPROXY sends only this repository to git.
GOBIN=$work_directory/bin GOMODCACHE=$work_directory/modules GOFLAGS="-modcacherw -trimpath" GOTOOLCHAIN=local \
  GOPROXY=file://$download_cache GONOPROXY=$module GOSUMDB=off go install "$module/cmd/cowstore@$version"
