"""Makes the calls of the contract tests through one client. It takes them over HTTP, in the form of the JSON interface.

python relay.py ADDRESSES
"""

import json
import sys
import threading
from base64 import b64decode, b64encode
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import catena

Json = dict[str, Any]
EPOCH, MS = datetime.fromtimestamp(0, UTC), timedelta(milliseconds=1)
STATUSES = {"APPLIED": 200, "REFUSED": 422, "CONFLICT": 409, "INVALID": 400, "TOO_OLD": 410, "RETRYABLE": 503, "UNKNOWN": 500}

# The table has the replies to first attempts, so a slow machine must not cause second ones.
client = catena.Client(sys.argv[1], timeout=300, patience=100)


def either(fields: Json, name: str) -> bytes:
    return b64decode(fields[f"{name}_bytes"]) if f"{name}_bytes" in fields else str(fields.get(name, "")).encode()


def shown(name: str, data: bytes, binary: bool = False) -> Json:
    try:
        return {f"{name}_bytes": b64encode(data).decode()} if binary else {name: data.decode()}
    except UnicodeDecodeError:
        return shown(name, data, True)


def condition_of(op: Json) -> catena.Condition:
    key = either(op, "key")
    if found := op.get("range_is"):
        condition = catena.range_is(either(found, "start"), either(found, "end"), b64decode(found["digest"]))
    elif "exists" in op:
        condition = catena.exists(key) if op["exists"] else catena.absent(key)
    elif name := next((name for name in ("version_is", "at_least", "at_most") if name in op), None):
        condition = getattr(catena, name)(key, int(op[name]))
    else:
        condition = catena.value_is(key, either(op, "value_is"))
    return condition.in_partition(op["partition"]) if "partition" in op else condition


def append(txn: catena.Txn, op: Json) -> catena.Txn:
    key, names = either(op, "key"), {name.removesuffix("_bytes") for name in op}
    for name in names & {"add", "set_counter", "spend", "credit"}:
        getattr(txn, name)(key, int(op[name]), **{bound: int(op[bound]) for bound in names & {"floor", "ceiling"}})
        return txn
    for name in names & {"persist", "delete", "get"}:
        getattr(txn, name)(key)
        return txn
    if "ttl_ms" in names:
        return txn.put_for(key, either(op, "put"), int(op["ttl_ms"]) / 1000)
    if "put" in names:
        return txn.put(key, either(op, "put"))
    if "renew_ms" in names:
        return txn.renew(key, int(op["renew_ms"]) / 1000)
    if "expire_at_ms" in names:
        return txn.expire_at(key, EPOCH + int(op["expire_at_ms"]) * MS)
    if "delete_prefix" in names:
        return txn.delete_prefix(either(op, "delete_prefix"))
    if "clear_partition" in names:
        return txn.clear_partition()
    if "to_partition" in names:
        return txn.move_to(key, op["to_partition"], either(op, "move_to"))
    return txn.move(key, either(op, "move_to")) if "move_to" in names else txn.require(condition_of(op))


def item_of(value: catena.Value, binary: bool = False) -> Json:
    item: Json = {"version": str(value.version), "missing": not value.exists or None}
    if isinstance(value, catena.Item):
        item |= shown("key", value.key_bytes, binary)
    if value.expires_at:
        item["expires_at_ms"] = str((value.expires_at - EPOCH) // MS)
    if isinstance(value.content, bytes):
        return item | shown("value", value.content, binary)
    return item | {"counter": str(value.counter) if value.exists else None}


def page_of(page: catena.Page, scan: catena.Scan) -> Json:
    covered = page.guard.message.range_is
    return {
        "items": [item_of(item) for item in page.items] or None,
        "count": str(page.count) if scan.count else None,
        "guard": {"range_is": shown("start", covered.start_raw) | shown("end", covered.end_raw)},
        **({} if page.next is None else shown("next", page.next)),
    }


def read(request: Json) -> Json:
    scans = [catena.Scan(**scan) for scan in request.get("scan", [])]
    places = [catena.Place(place.get("partition"), place["key"]) for place in request.get("get_in", [])]
    snapshot = client.read(
        request["partition"],
        get=[*request.get("get", []), *map(b64decode, request.get("get_bytes", [])), *places],
        scan=scans,
        guards=map(condition_of, request.get("guards", [])),
        paged=request.get("paged", False),
    )
    return {
        "version": str(snapshot.version),
        "items": [item_of(item, request.get("binary", False)) for item in snapshot.items] or None,
        "pages": list(map(page_of, snapshot.pages, scans)),
    }


def write(path: str, request: Json) -> Json:
    id = catena.ExpiringId(request["expiring_id"]) if "expiring_id" in request else catena.NamedId(request["id"])
    if path == "/v1/commit":
        txn = catena.Txn(request["partition"]).with_id(id).guard(*map(condition_of, request.get("guards", [])))
        for op in request.get("ops", []):
            append(txn.in_partition(op["partition"]) if "partition" in op else txn, op)
        result = client.commit(txn)
    else:
        result = (client.peek if request.get("peek") else client.resolve)(request["partition"], id)
    return {
        "version": str(result.version),
        "counters": list(map(str, result.counters)) or None,
        "items": list(map(item_of, result.values)) or None,
        "replay": result.replay or None,
    }


class Handler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        try:
            reply: Json = {"outcome": "APPLIED"} | (read(request) if self.path == "/v1/read" else write(self.path, request))
        except catena.CatenaError as e:
            reply = {"outcome": e.outcome, "reason": e.reason, "op": e.op, "replay": e.replay or None, "message": str(e)}
        self.send_response_only(STATUSES[reply["outcome"]])
        self.end_headers()
        self.wfile.write(json.dumps(reply).encode())


class Server(ThreadingHTTPServer):
    request_queue_size = 128


with client, Server(("127.0.0.1", 0), Handler) as server:
    threading.Thread(target=server.serve_forever, daemon=True).start()
    print(server.server_port, flush=True)
    # It ends with the program that has started it.
    sys.stdin.read()
    server.shutdown()
