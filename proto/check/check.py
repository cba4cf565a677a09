"""Prints the bytes of the calls in a JSON file, for .ci/schema."""
import sys
from pathlib import Path

from catena.v1 import catena_pb2, catena_pb2_grpc  # noqa: F401
from google.protobuf import json_format

calls = json_format.Parse(Path(sys.argv[1]).read_text(), catena_pb2.Calls())
sys.stdout.buffer.write(calls.SerializeToString())
