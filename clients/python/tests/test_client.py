"""Runs against the cluster that test/languages starts."""

import contextlib
import functools
import http.client
import http.server
import multiprocessing
import os
import pathlib
import queue
import re
import signal
import socket
import threading
import time
import unittest
import warnings
from concurrent.futures import Future, ThreadPoolExecutor
from decimal import Decimal
from multiprocessing.pool import ThreadPool
from unittest import mock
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


def fork_process():
    with warnings.catch_warnings(action="ignore", category=DeprecationWarning):  # about forks of a process with threads
        return os.fork()


def run_in_child(function):
    """Run function in a forked process, and return its result or its exception."""
    receiver, sender = multiprocessing.Pipe(duplex=False)
    with receiver, sender:
        if not (process_id := fork_process()):
            try:
                sender.send(function())
            except Exception as error:
                sender.send(error)
            finally:
                os._exit(0)
        os.waitpid(process_id, 0)
        return receiver.recv()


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

    def test_text_of_control_characters_fits_in_a_request(self):
        keys, text = [f"{self.key}/{index}" for index in range(6)], "\x01" * 1_000_000

        def write_objects(tx):
            for key in keys:
                tx.put(key, text)

        self.client.update(write_objects)
        self.assertEqual(self.client.view(lambda tx: tx.get(keys[-1])).value, text.encode())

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

    def view_sums_beside_writes(self, index, written_depot):
        """Sum depots 0 and 1, while each run meets one write to written_depot."""
        self.client.send_request("createindex", {"name": index, "prefix": self.key + "/", "fields": ["depot", "kg"]})
        run_count = 0

        def sum_depots(tx):
            nonlocal run_count
            run_count += 1
            self.assertLess(run_count, 6, "the view starves")
            first = tx.sum("kg", index=index, equal=[0])
            self.put_json(self.key + "/shipment", {"depot": written_depot, "kg": run_count})
            return first, tx.sum("kg", index=index, equal=[1])

        self.client.view(sum_depots)

    def test_view_of_idle_sums_finishes(self):
        self.view_sums_beside_writes("idle_depots", 2)

    @unittest.expectedFailure  # see the README's known issues; test_view_of_idle_sums_finishes is the control
    def test_view_of_busy_sums_finishes(self):
        self.view_sums_beside_writes("busy_depots", 0)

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

    def interrupt_with(self, error):
        """Return a function that makes a signal handler raise error in the main thread."""

        def raise_error(error, *_):
            raise error

        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, functools.partial(raise_error, error)))
        return lambda: signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    def test_exception_of_a_signal_handler_is_no_definite_failure(self):
        for error in RuntimeError("time limit"), TimeoutError("time limit"), ConnectionResetError(104, "reset"):
            is_handled, interrupt = threading.Event(), self.interrupt_with(error)
            with FaultyProxy(lambda i=interrupt, h=is_handled: (i(), h.wait())) as proxy, qgraph.Client(proxy.url) as client:
                try:
                    with self.assertRaises(qgraph.PendingError) as caught:
                        client.update(lambda tx: tx.put_json(self.key, 1))
                finally:
                    is_handled.set()
            self.assertIs(caught.exception.__cause__, error)
            self.assertEqual(forward_request(*proxy.withheld_requests[0])[0], 200)
            self.assertEqual(self.client.resolve(caught.exception.idempotency_key), b"")

    def test_exception_of_a_signal_handler_causes_no_rerun(self):
        interrupt, runs = self.interrupt_with(TimeoutError("time limit")), []

        def read_inconsistently(tx):
            runs.append(tx.get_many([self.key]))
            if len(runs) == 1:
                self.put_json(self.key, 1)
                tx.get_counter(self.key, "kg")
                interrupt()

        self.assertRaises(TimeoutError, self.client.view, read_inconsistently)

    def test_forked_process_has_its_own_connections(self):
        def get_local_address():
            connection_type = http.client.HTTPConnection
            with mock.patch.object(connection_type, "request", autospec=True, side_effect=connection_type.request) as request:
                client.update(self.increment_value)
            return request.call_args.args[0].sock.getsockname()

        self.put_json(self.key, 0)
        with qgraph.Client(URLS[0], timeout=60) as client:
            parent_address = get_local_address()
            child_address = run_in_child(get_local_address)
            self.assertIsInstance(child_address, tuple)
            self.assertNotEqual(child_address, parent_address)
            self.assertEqual(client.update(self.increment_value), 3)

    def test_fork_waits_for_a_connection_that_another_thread_opens(self):
        has_started, has_ended, connect = threading.Event(), threading.Event(), http.client.HTTPConnection.connect

        def connect_slowly(connection):
            has_started.set()
            time.sleep(0.2)
            connect(connection)
            has_ended.set()

        with mock.patch.object(http.client.HTTPConnection, "connect", connect_slowly), ThreadPoolExecutor(1) as pool:
            write = pool.submit(self.put_json, self.key, 1)
            has_started.wait()
            self.assertTrue(run_in_child(has_ended.is_set))
            write.result()

    def test_forked_process_cannot_use_a_transaction_of_its_parent(self):
        for use in lambda tx: tx.get_many([self.key]), lambda tx: tx.put(self.key, ""):
            self.assertIsInstance(self.client.update(lambda tx, use=use: run_in_child(lambda: use(tx))), RuntimeError)

    def test_forked_process_takes_no_frame_of_its_parent(self):
        with contextlib.closing(self.client.watch(keys=[self.key])) as frames:
            next(frames)
            self.put_json(self.key, 1)
            child_frame = run_in_child(lambda: next(frames))
            self.assertEqual((child_frame.is_initial, child_frame.objects[0].value), (True, b"1"))
            self.assertEqual(next(frames).objects[0].value, b"1")

    def test_forked_process_acknowledges_no_batch_of_its_parent(self):
        self.client.send_request("consumers/create", {"name": "forking", "prefixes": [self.key]})
        self.put_json(self.key, 1)
        parent_id, stop, exit_statuses = os.getpid(), threading.Event(), []

        def fail_after_child(_):
            stop.set()
            if child_id := fork_process():
                exit_statuses.append(os.waitstatus_to_exitcode(os.waitpid(child_id, 0)[1]))
                raise ZeroDivisionError

        raised_type = None
        try:
            self.client.consume("forking", fail_after_child, stop=stop)
        except Exception as error:
            raised_type = type(error)
        if os.getpid() != parent_id:
            os._exit(0 if raised_type is RuntimeError else 1)
        self.assertEqual((raised_type, exit_statuses), (ZeroDivisionError, [0]))
        self.assertEqual(self.receive_keys("forking"), [self.key])

    def receive_keys(self, consumer):
        keys, stop = [], threading.Event()
        self.client.consume(consumer, lambda batch: (keys.extend(each.changes[0].key for each in batch), stop.set()), stop=stop)
        return keys

    def test_function_that_defers_its_work_is_refused(self):
        async def run_coroutine(_):
            pass

        async def run_async_generator(_):
            yield

        def run_generator(_):
            yield

        self.client.send_request("consumers/create", {"name": "deferring", "prefixes": [self.key]})
        self.put_json(self.key, 1)
        wrappers = lambda _: map(print, []), lambda _: Future(), lambda _: [run_coroutine(1), run_coroutine(2)]
        pool, is_finished, failed, succeeded = self.enterContext(ThreadPool(1)), threading.Event(), Future(), Future()
        self.addCleanup(is_finished.set)
        failed.set_exception(OSError())
        succeeded.set_result(1)
        wrappers += lambda _: {Future(): 1}, lambda _: {"a": [{run_coroutine(1)}]}, lambda _: [failed]
        wrappers += (lambda _: pool.apply_async(is_finished.wait),)
        cycle = [succeeded]
        cycle.append(cycle)
        self.assertIs(self.client.update(lambda _: cycle), cycle)
        for function in run_coroutine, run_async_generator, run_generator, *wrappers:
            self.assertRaises(TypeError, self.client.update, lambda tx, function=function: (tx.delete(self.key), function(tx))[1])
            stop = threading.Event()
            self.assertRaises(TypeError, self.client.consume, "deferring", lambda batch, f=function, s=stop: s.set() or f(batch), stop=stop)
        self.assertRaises(TypeError, self.client.view, run_coroutine)
        self.assertEqual((self.get_json(self.key), self.receive_keys("deferring")), (1, [self.key]))

    def test_query_is_validated_as_it_was_sent(self):
        self.client.send_request("createindex", {"name": "slots", "prefix": self.key, "fields": ["slot"]})
        reads = {
            "query": lambda tx, slot: len(tx.query(index="slots", equal=slot).keys),
            "count": lambda tx, slot: tx.count(index="slots", equal=slot),
            "sum": lambda tx, slot: tx.sum("slot", index="slots", equal=slot).count,
        }
        for name, count_bookings in reads.items():

            def count_with_reused_list(tx, name=name, count_bookings=count_bookings):
                slot = [name]
                count = count_bookings(tx, slot)
                slot[0] = "empty"
                count_bookings(tx, slot)
                if count == 0:
                    self.put_json(self.key + name, {"slot": name})
                return count

            self.assertEqual(self.client.view(count_with_reused_list), 1, name)

    def test_none_is_no_bound(self):
        self.client.send_request("createindex", {"name": "due", "prefix": self.key, "fields": ["due"]})
        for name, due in ("/undated", None), ("/early", 1), ("/late", 3):
            self.put_json(self.key + name, {"due": due})
        for start, end, name, due in (2, None, "/late", 3), (None, 2, "/early", 1):
            query = {"index": "due", "start": start, "end": end}
            results = self.client.view(lambda tx, query=query: (tx.query(**query).keys, tx.count(**query), tx.sum("due", **query).sum))
            self.assertEqual(results, ([self.key + name], 1, due))
            with contextlib.closing(self.client.watch(query=query)) as frames:
                self.assertEqual(next(frames).members, [self.key + name])
        self.assertRaises(TypeError, self.client.update, lambda tx: tx.add(self.key + "/late", "kg", None))
        self.assertRaises(TypeError, self.client.view, lambda tx: tx.traverse([self.key], depth=None))

    def test_query_without_a_limit_returns_all_results(self):
        keys = [f"{self.key}/{index:05}" for index in range(10_002)]
        for start in range(0, len(keys), 2000):
            self.client.update(lambda tx, start=start: [tx.put(key, "") for key in keys[start : start + 2000]])
        page = self.client.view(lambda tx: tx.query(prefix=self.key))
        self.assertTrue((page.keys, [each.key for each in page.objects], page.cursor) == (keys, keys, ""), len(page.keys))
        page = self.client.view(lambda tx: tx.query(prefix=self.key, keys_only=True, limit=10_001))
        self.assertEqual(self.client.view(lambda tx: tx.query(prefix=self.key, cursor=page.cursor)).keys, keys[-1:])

    def test_argument_error_from_inconsistent_reads_causes_a_rerun(self):
        pointer = self.key + "/pointer"
        for use in lambda tx, key: tx.get_many([key]), lambda tx, key: tx.add(self.key, "kg", 0 if key else 2**63):
            self.client.update(lambda tx: (tx.put(self.key, "has pointer"), tx.put(pointer, "target")))

            def follow_pointer(tx, use=use):
                if has_pointer := bool(tx.get(self.key).value):
                    self.client.update(lambda other: (other.put(self.key, ""), other.put(pointer, "")))
                    use(tx, tx.get(pointer).value.decode())
                return has_pointer

            self.assertFalse(self.client.update(follow_pointer))

    def test_silent_servers_do_not_lengthen_the_timeout(self):
        with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
            urls = [f"http://127.0.0.1:{silent.getsockname()[1]}" for silent in (first, second)]
            with mock.patch("random.randrange", return_value=0), qgraph.Client([*urls, URLS[0]], timeout=60) as client:
                client.update(lambda tx: tx.put_json(self.key, 1))
            for silent in first, second:
                with silent.accept()[0] as connection:
                    self.assertIn(b"Connect-Timeout-Ms: 2000\r\n", connection.recv(4096))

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
