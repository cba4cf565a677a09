#!/bin/sh
# Generates the schema's code, and builds the package into dist/. It needs protoc, pip and setuptools.
set -eu
cd "$(dirname "$0")"
rm -rf build dist
protoc -I../../proto --python_out=src --pyi_out=src catena/v1/catena.proto
touch src/catena/v1/__init__.py
python3 -m pip wheel --quiet --no-index --no-deps --no-build-isolation --wheel-dir dist .
