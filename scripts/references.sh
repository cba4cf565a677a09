#!/usr/bin/env bash
# Writes the manual's references of commands and metrics anew, from the help texts in the code.
set -euo pipefail
cd "$(dirname "$0")/.."
go test -count 1 ./internal/cli ./internal/admin/monitor -run 'TestTheReferenceOfCommandsIsCurrent|TestWatchingAClusterUnderLoad' -write-references
