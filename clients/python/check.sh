#!/bin/sh
# Builds the package, lints it, installs it outside the checkout, and runs every test on that copy.
# It needs Go, protoc, ruff, and a Python with grpcio, protobuf, pip, setuptools, mypy and types-protobuf.
set -eu
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
./build.sh
ruff check --no-cache
ruff format --no-cache --check
python3 -m mypy --cache-dir /dev/null
python3 -m pip install --quiet --no-index --no-deps --root-user-action ignore --target "$work/site" dist/*.whl
go build -buildvcs=false -o "$work/catena" ../../cmd/catena
export PYTHONPATH="$work/site" PYTHONDONTWRITEBYTECODE=1 GRPC_VERBOSITY=error TEST_PROGRAM="$work/catena"
python3 -m unittest discover --start-directory test
TEST_PYTHON=python3 go test -timeout 40m -count 1 -run Python ../../internal/check/contract
