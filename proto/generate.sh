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
# A node reads and writes JSON by the names in api/, so there each field that has a json_name is called that.
mkdir -p "$GOBIN/schema/catena/v1"
sed -E 's/[a-z_]+( = [0-9]+) \[json_name = "([a-z_]+)"\]/\2\1/' catena/v1/catena.proto >"$GOBIN/schema/catena/v1/catena.proto"
PATH="$GOBIN:$PATH" buf generate "$GOBIN/schema"
