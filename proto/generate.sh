#!/bin/sh
# Regenerates api/ from the schema. The tools go to a temporary folder, so that
# they stay out of go.mod; the plugins have the versions of their runtimes.
set -eu
cd "$(dirname "$0")"
GOBIN=$(mktemp -d)
export GOBIN
trap 'rm -rf "$GOBIN"' EXIT
version() { go list -m -f '{{.Version}}' "$1"; }
go install github.com/bufbuild/buf/cmd/buf@v1.75.0
go install "google.golang.org/protobuf/cmd/protoc-gen-go@$(version google.golang.org/protobuf)"
go install "connectrpc.com/connect/cmd/protoc-gen-connect-go@$(version connectrpc.com/connect)"
PATH="$GOBIN:$PATH" buf generate
