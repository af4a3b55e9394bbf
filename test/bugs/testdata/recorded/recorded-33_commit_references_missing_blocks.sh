#!/bin/bash
# Trigger: a user's faulty client commits a file whose blocks it never uploaded.
# Expected (B5, C1): the commit is refused, because an unreadable tree stops the reclamation of its family.
source "$(dirname "$(realpath "$0")")/../common.sh"
build_client commit_without_upload.go commit_without_upload
start_cluster
cowstore user add artist --output artist.toml && cowstore grant artist write /show || report_setup_error "cannot add the user"
commit_error=$(commit_without_upload "$@") || report_setup_error "the client failed"
[ "$commit_error" = "<nil>" ] || report_pass "the commit was refused: $commit_error"
cowstore verify --timeout 10s || report_bug "the catalog accepted a version whose blocks do not exist"
report_pass "the file is intact"
