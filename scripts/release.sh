#!/bin/sh
# Builds static programs, and packs each with the manual, the schema, the deployment files and the source.
# The manual links to the source, and both clients are installed from it.
#
#   scripts/release.sh FOLDER [OS/ARCH ...]
#
# The version is the commit's tag, or else a pseudo-version that names the commit.
set -eu
mkdir -p "${1:?usage: release.sh FOLDER [OS/ARCH ...]}"
out=$(cd "$1" && pwd)
shift
[ $# -gt 0 ] || set -- linux/amd64 linux/arm64 darwin/arm64
cd "$(dirname "$0")/.."
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

for target; do
  name="catena-${target%/*}-${target#*/}"
  CGO_ENABLED=0 GOOS=${target%/*} GOARCH=${target#*/} go build -trimpath -o "$stage/$name/catena" ./cmd/catena
  tar -cf "$stage/source.tar" --exclude node_modules --exclude dist --exclude '*.tgz' --exclude '*.test' \
    LICENSE ./*.md ./*.go go.mod go.sum api clients cmd deploy docs examples index internal journal peers proto ranks scripts
  tar -xf "$stage/source.tar" -C "$stage/$name"
  tar -czf "$out/$name.tar.gz" -C "$stage" "$name"
  echo "$out/$name.tar.gz"
done
cd "$out"
sha256sum catena-*.tar.gz >SHA256SUMS
