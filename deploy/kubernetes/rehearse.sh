#!/bin/sh
# Checks the manifests against Kubernetes' own types, and then runs their commands and probes as processes:
# cold starts, an update of both sets under load, and a restart while a node is away.
# It needs Linux, root, Go and `ip`. The processes get a loopback of their own.
#
#   rehearse.sh [-without-startup-probe] [-away 8s] [-env CATENA_COPY_RATE=1MiB]
set -eu
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
CGO_ENABLED=0 go build -trimpath -o "$work/catena" ../../cmd/catena
# A module of its own keeps Kubernetes out of the product's.
cp rehearse.go "$work"
(cd "$work" && go mod init rehearse && go get k8s.io/api@v0.35.0 k8s.io/apimachinery@v0.35.0 && go build -mod=mod -o rehearse rehearse.go)
unshare --net --mount "$work/rehearse" -work "$work" "$@" members.yaml nodes.yaml budget.yaml
