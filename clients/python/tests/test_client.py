"""Runs against the cluster that test/languages starts."""

import contextlib
import http.client
import http.server
import os
import pathlib
import queue
import re
import signal
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from urllib.parse import urlsplit

import qgraph

URLS = os.environ["QGRAPH_URLS"].split(",")


class FaultyProxy(http.server.ThreadingHTTPServer):
    """Forwards requests to the cluster. faults has what it does to the next commits and calls, and to all after "outage"."""

    def __init__(self, *faults):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.faults = list(faults)
        self.withheld_requests = []
        self.is_down = False
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


def forward_request(path, body):
    with contextlib.closing(http.client.HTTPConnection(urlsplit(URLS[0]).netloc)) as connection:
        connection.request("POST", path, body)
        response = connection.getresponse()
        return response.status, response.readline() if path == "/v1/watch" else response.read()


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        fault = self.server.faults.pop(0) if self.server.faults and self.path in ("/v1/commit", "/v1/call") else None
        if callable(fault):
            self.server.withheld_requests.append((self.path, body))
            fault()
            return
        if self.server.is_down:
            self.send_error(502)
            return
        status, response = forward_request(self.path, body)
        self.server.is_down = fault == "outage"
        if not fault:
            self.send_response(status)
            self.end_headers()
            self.wfile.write(response)

    def log_message(self, *_):
        pass


class ClientTest(unittest.TestCase):
    def setUp(self):
        self.client = self.enterContext(qgraph.Client(URLS, timeout=60))
        self.key = self.id()

    def put_json(self, key, value):
        self.client.update(lambda tx: tx.put_json(key, value))

    def get_json(self, key):
        return self.client.view(lambda tx: tx.get(key).decode_json())

    def increment_value(self, tx):
        value = tx.get(self.key).decode_json() + 1
        tx.put_json(self.key, value)
        return value

    def expect_error(self, code, function):
        with self.assertRaises(qgraph.QGraphError) as caught:
            function()
        self.assertEqual(caught.exception.code, code, caught.exception)
        return caught.exception

    def test_readme_example(self):
        readme = (pathlib.Path(__file__).parent.parent / "README.md").read_text()
        printed = []
        variables = {"print": printed.append}
        exec(re.search(r"```python\n(.*?)```", readme, re.DOTALL)[1].replace("http://127.0.0.1:7401", URLS[0]), variables)
        variables["client"].close()
        self.assertEqual(printed, [{"loadKg": 1200}])

    def test_every_operation(self):
        first, second = self.key + "/1", self.key + "/2"

        def write_objects(tx):
            tx.put(first, b"\xff\x00", [qgraph.Ref("old", "x")])
            tx.put_json(second, {"id": 2**53 + 1, "city": "Zürich"})
            tx.patch(second, [{"op": "add", "path": "/next", "value": 2**53 + 3}])
            tx.add(first, "kg", 2**62 + 1, minimum=0)
            tx.add_ref(first, qgraph.Ref("next", second))
            tx.remove_ref(first, qgraph.Ref("old", "x"))
            tx.set_group(first, "leeds")

        def read_objects(tx):
            root, referent = tx.traverse([first])
            page = tx.query(prefix=self.key + "/", limit=1, keys_only=True)
            return root.value, referent.decode_json(), tx.get_counter(first, "kg"), page.keys, tx.count(prefix=self.key + "/")

        self.client.update(write_objects)
        expected = (b"\xff\x00", {"id": 2**53 + 1, "city": "Zürich", "next": 2**53 + 3}, 2**62 + 1, [first], 2)
        self.assertEqual(self.client.view(read_objects), expected)
        self.expect_error("failed_precondition", lambda: self.client.update(lambda tx: tx.add(first, "kg", 1, maximum=0)))
        self.expect_error("aborted", lambda: self.client.update(lambda tx: tx.patch(second, [{"op": "remove", "path": "/x"}])))
        self.client.update(lambda tx: tx.delete(first))
        self.expect_error("not_found", lambda: self.get_json(first))

    def test_sum_is_exact_validated_and_watchable(self):
        self.client.send_request("createindex", {"name": "weights", "prefix": self.key, "fields": ["kg"]})
        self.put_json(self.key + "/1", {"kg": 0.1})
        totals = []

        def store_sum(tx):
            totals.append(tx.sum("kg", index="weights"))
            if len(totals) == 1:
                self.put_json(self.key + "/2", {"kg": 0.2})
            tx.put("total weight", str(totals[-1].sum))

        self.client.update(store_sum)
        self.assertEqual(totals, [qgraph.Totals(1, 1, Decimal("0.1")), qgraph.Totals(2, 2, Decimal("0.3"))])
        with contextlib.closing(self.client.watch(query={"index": "weights"}, sum="kg")) as frames:
            self.assertEqual(next(frames).totals, totals[-1])

    def test_partitioned_consumer_gets_annotations(self):
        self.client.send_request("consumers/create", {"name": "partitioned", "prefixes": [self.key], "partitions": 2})
        keys = {f"{self.key}/{index}" for index in range(40)}
        self.client.update(lambda tx: [tx.put(key, "") for key in keys], annotation="carol")
        received = []
        for partition in range(2):
            stop = threading.Event()
            self.client.consume(
                "partitioned", lambda batch, stop=stop: (received.extend(batch), stop.set()), partition=partition, stop=stop
            )
        self.assertEqual([each.annotation for each in received], ["carol", "carol"])
        self.assertEqual({change.key for each in received for change in each.changes}, keys)

    def test_misuse_commits_nothing(self):
        def read_after_write(tx):
            tx.put(self.key, "")
            with contextlib.suppress(qgraph.QGraphError):
                tx.get(self.key)

        self.expect_error("invalid_argument", lambda: self.client.update(read_after_write))
        self.expect_error("invalid_argument", lambda: self.client.view(lambda tx: tx.put(self.key, "")))
        self.expect_error("invalid_argument", lambda: self.client.update(lambda tx: tx).put(self.key, ""))
        self.assertIn("prefx", self.expect_error("invalid_argument", lambda: self.client.view(lambda tx: tx.query(prefx="a"))).message)
        self.assertRaises(ValueError, self.put_json, self.key, float("nan"))
        self.assertRaises(TypeError, self.client.view, lambda tx: tx.get_many(self.key))
        self.assertRaises(ValueError, qgraph.Client, URLS, token="secret")
        self.assertRaises(ValueError, qgraph.Client, "127.0.0.1:7401")
        self.expect_error("not_found", lambda: self.get_json(self.key))

    def test_concurrent_increments_are_serializable(self):
        self.put_json(self.key, 0)
        with ThreadPoolExecutor(8) as pool:
            results = sorted(pool.map(lambda _: self.client.update(self.increment_value), range(80)))
        self.assertEqual(results, list(range(1, 81)))

    def test_inconsistent_run_is_not_reported(self):
        keys = [self.key + "/1", self.key + "/2"]
        for raises_exception in False, True:
            runs = []

            def compare_objects(tx, runs=runs, raises_exception=raises_exception):
                first = tx.get_many(keys[:1])[0].value
                if not runs:
                    self.client.update(lambda other: [other.put(key, str(raises_exception)) for key in keys])
                runs.append(first == tx.get(keys[1]).value)
                assert runs[-1] or not raises_exception
                return runs[-1]

            self.assertTrue(self.client.view(compare_objects))
            self.assertEqual(runs, [False, True])

    def test_lost_response_commits_once(self):
        self.put_json(self.key, 0)
        with FaultyProxy("lose response") as proxy, qgraph.Client(proxy.url) as client:
            self.assertEqual(client.update(self.increment_value), 1)
        self.assertEqual(self.get_json(self.key), 1)

    def test_delayed_request_cannot_commit_after_a_rerun(self):
        def write_if_absent(tx):
            if not tx.get_many([self.key])[0].exists:
                tx.put(self.key + "/effect", "")

        with FaultyProxy(lambda: self.put_json(self.key, 0)) as proxy, qgraph.Client(proxy.url) as client:
            client.update(write_if_absent)
        self.client.update(lambda tx: tx.delete(self.key))  # the withheld request's condition holds again
        self.assertEqual(forward_request(*proxy.withheld_requests[0])[0], 400)
        self.expect_error("not_found", lambda: self.get_json(self.key + "/effect"))

    def test_pending_outcome_is_resolved(self):
        self.put_json(self.key, 0)
        with FaultyProxy("outage") as proxy, qgraph.Client(proxy.url, timeout=2) as client:
            with self.assertRaises(qgraph.PendingError) as caught:
                client.update(self.increment_value)
            self.assertEqual(self.client.resolve(caught.exception.idempotency_key), b"")
        self.assertEqual(self.get_json(self.key), 1)
        self.assertIsNone(self.client.resolve("never sent"))

    def test_exception_of_a_signal_handler_is_no_definite_failure(self):
        is_handled = threading.Event()

        def raise_error(*_):
            raise RuntimeError("the task has exceeded its time limit")

        def send_signal():
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
            is_handled.wait()

        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, raise_error))
        with FaultyProxy(send_signal) as proxy, qgraph.Client(proxy.url) as client:
            try:
                with self.assertRaises(qgraph.PendingError) as caught:
                    client.update(lambda tx: tx.put_json(self.key, 1))
            finally:
                is_handled.set()
        self.assertIsInstance(caught.exception.__cause__, RuntimeError)
        self.assertEqual(forward_request(*proxy.withheld_requests[0])[0], 200)
        self.assertEqual(self.client.resolve(caught.exception.idempotency_key), b"")

    def test_failover(self):
        with FaultyProxy() as stopped:
            pass
        for _ in range(8):  # the first server is random
            with qgraph.Client([stopped.url, URLS[0]]) as client:
                client.update(lambda tx: tx.put_json(self.key, 1))
        with qgraph.Client(stopped.url, timeout=0.1) as client:
            self.expect_error("unavailable", lambda: client.update(lambda tx: tx.delete(self.key)))
        self.assertEqual(self.get_json(self.key), 1)

    def test_calls(self):
        with FaultyProxy("lose response") as proxy, qgraph.Client(proxy.url, timeout=60) as client:
            self.assertEqual(client.call("increment", self.key, self.key), qgraph.CallResult(b"1", False))
        for is_duplicate in False, True:
            result = self.client.call("increment", self.key, self.key.encode(), idempotency_key=self.key)
            self.assertEqual(result, qgraph.CallResult(b"2", is_duplicate))
        error = self.expect_error("failed_precondition", lambda: self.client.call("put-and-fail", self.key, self.key))
        self.assertEqual(error.failure["functionCode"], "over_capacity")

    def test_watch(self):
        self.put_json(self.key, 1)
        with FaultyProxy() as proxy:  # which ends a stream after its first frame
            for url, is_reloaded in (URLS[1], False), (proxy.url, True):
                with qgraph.Client(url) as client, contextlib.closing(client.watch(keys=[self.key])) as frames:
                    value = next(frames).objects[0].decode_json()
                    self.put_json(self.key, value + 1)
                    frame = next(frames)
                    self.assertEqual((frame.is_initial, frame.objects[0].decode_json()), (is_reloaded, value + 1))
        self.expect_error("invalid_argument", lambda: next(self.client.watch(prefixes=["no tag"])))

    def test_consumer_gets_a_failed_batch_again(self):
        self.client.send_request("consumers/create", {"name": "python", "prefixes": [self.key]})
        self.client.update(lambda tx: (tx.put_json(self.key, 1), tx.add(self.key, "kg", 5)))
        self.assertRaises(ZeroDivisionError, self.client.consume, "python", lambda batch: 1 / 0)
        changes, stop = queue.Queue(), threading.Event()
        with ThreadPoolExecutor(1) as pool:
            worker = pool.submit(self.client.consume, "python", lambda batch: [changes.put(each.changes[0]) for each in batch], stop=stop)
            try:
                first = changes.get(timeout=60)
                self.client.update(lambda tx: tx.delete(self.key))
                second = changes.get(timeout=60)
            finally:
                stop.set()
            worker.result()
        self.assertEqual((first.object.decode_json(), first.adds, second.is_deleted, second.object), (1, {"kg": 5}, True, None))
