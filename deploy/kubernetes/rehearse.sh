#!/bin/sh
# Runs the manifests under Kubernetes' own API server and controllers, with each pod as a process: cold starts,
# an update and its undoing under load, a drain beside a paused node, and scaling down and up.
# It needs Linux, root, Go, ip, openssl, etcd, kube-apiserver, kube-controller-manager and kubectl.
# The processes get a loopback of their own.
#
#   rehearse.sh [-away 8s] [-env CATENA_COPY_RATE=1MiB]
set -eu
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
CGO_ENABLED=0 go build -trimpath -o "$work/catena" ../../cmd/catena
# A module of its own keeps Kubernetes out of the product's.
cp rehearsal/*.go "$work"
(cd "$work" && go mod init rehearse && go get k8s.io/api@v0.35.0 k8s.io/apimachinery@v0.35.0 && go build -mod=mod -o rehearse ./*.go)
unshare --net --mount "$work/rehearse" -work "$work" "$@"
