"""Runs the programs of test/interfaces, one per JSON line. The arguments are a URL and the path of its authority's certificate."""

import base64
import json
import multiprocessing
import os
import ssl
import sys
from typing import Any

import qgraph

Message = dict[str, Any]
ERROR_NAMES = {"not_found": "not_found", "failed_precondition": "bound", "invalid_argument": "invalid"}
FORK_INTERVAL = 8

client = qgraph.Client(sys.argv[1], token=os.environ["TOKEN"], ssl_context=ssl.create_default_context(cafile=sys.argv[2]), timeout=60)


def convert_objects(objects: list[qgraph.Object]) -> Message:
    converted = [
        {"key": each.key, "exists": each.exists, "value": base64.b64encode(each.value).decode(), "refs": [r._asdict() for r in each.refs]}
        for each in objects
    ]
    return {"objects": converted}


def read_two_pages(tx: qgraph.Transaction, query: Message) -> Message:
    first = tx.query(**query)
    second = tx.query(**query, cursor=first.cursor) if first.cursor else qgraph.Page([], [], "")
    return {"keys": first.keys + second.keys, **convert_objects(first.objects + second.objects)}


def run_step(tx: qgraph.Transaction, step: Message) -> Message:
    key, refs = step["key"], [qgraph.Ref(**ref) for ref in step.get("refs", [])]
    query = {"start": None, "end": None, **step.get("query", {})}
    match step["kind"]:
        case "get":
            return convert_objects([tx.get(key)])
        case "getMany":
            return convert_objects(tx.get_many(step.get("keys", [])))
        case "getCounter":
            return {"counter": str(tx.get_counter(key, step["counter"]))}
        case "query":
            return read_two_pages(tx, query)
        case "count":
            return {"counter": str(tx.count(**query))}
        case "traverse":
            return convert_objects(tx.traverse(step.get("keys", []), step.get("labels", []), step["depth"])[: step["limit"] or None])
        case "put":
            tx.put(key, base64.b64decode(step.get("value", "")), refs)
        case "delete":
            tx.delete(key)
        case "add":
            tx.add(key, step["counter"], int(step["delta"]), *(int(step[name]) if name in step else None for name in ("min", "max")))
        case "addRef":
            tx.add_ref(key, refs[0])
        case "removeRef":
            tx.remove_ref(key, refs[0])
        case "setGroup":
            tx.set_group(key, step["group"])
        case kind:
            raise ValueError(f"step kind {kind} is unknown")
    return {}


def run_program(program: Message) -> Message:
    run_transaction = client.view if program["isReadOnly"] else client.update
    try:
        return {"outputs": run_transaction(lambda tx: [run_step(tx, step) for step in program["steps"]])}
    except qgraph.QGraphError as error:
        return {"error": ERROR_NAMES.get(error.code, str(error))}


def run_in_forked_worker(program: Message) -> Message:
    """Run program in a worker, while this process sends requests with the same client."""
    with multiprocessing.get_context("fork").Pool(1) as pool:
        pending = pool.apply_async(run_program, (program,))
        while not pending.ready():
            assert "indexes" in client.send_request("listindexes", {})
        return pending.get()


for index, line in enumerate(sys.stdin):
    run = run_in_forked_worker if index % FORK_INTERVAL == FORK_INTERVAL - 1 else run_program
    print(json.dumps(run(json.loads(line))), flush=True)
client.close()
