"""Runs against scripted servers, of which some are silent, as a paused process is."""

import contextlib
import http.server
import json
import signal
import socket
import threading
import time
import unittest
from unittest import mock

import qgraph
from qgraph import consumer, transport, watch

FRAME = {"initial": True, "objects": [], "counters": [], "members": [], "membersChanged": False, "removed": []}
BATCH = {"lease": "1", "transactions": [{"cursor": "a", "time": "", "principal": "", "annotation": "", "changes": []}]}
SILENCE, SILENCE_AFTER_HEADER = object(), object()


class ScriptedHandler(http.server.BaseHTTPRequestHandler):
    """Answers with the result of its server's respond function for the path: a message, an error code, or a kind of silence."""

    def do_POST(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append((self.path, self.headers["Connect-Timeout-Ms"]))
        response = self.server.respond(self.path)
        with contextlib.suppress(ConnectionError):
            if response is not SILENCE:
                self.send_response(503 if isinstance(response, str) else 200)
                self.end_headers()
            if response in (SILENCE, SILENCE_AFTER_HEADER):
                self.rfile.read()  # until the client closes the connection
            else:
                self.wfile.write(json.dumps({"code": response} if isinstance(response, str) else response).encode() + b"\n")

    do_GET = do_POST

    def log_message(self, *_):
        pass


class FailoverTest(unittest.TestCase):
    def start_servers(self, *respond_functions):
        """Return the request log and the URL of each server."""
        urls, logs = [], []
        for respond in respond_functions:
            server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), ScriptedHandler))
            server.respond, server.requests = respond, []
            threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
            self.addCleanup(server.shutdown)
            urls.append(f"http://127.0.0.1:{server.server_port}")
            logs.append(server.requests)
        return logs, urls

    def create_client(self, urls, timeout=60):
        """Return a client that starts with the first of urls."""
        with mock.patch("random.randrange", return_value=0):
            return self.enterContext(qgraph.Client(urls, timeout=timeout))

    @unittest.expectedFailure  # see the README's known issues; test_silent_servers_do_not_lengthen_the_timeout is the control
    def test_short_timeout_reaches_the_server_after_two_silent_ones(self):
        _, urls = self.start_servers(lambda _: SILENCE, lambda _: SILENCE, lambda _: {})
        self.assertEqual(self.create_client(urls, timeout=1).send_request("get", {}), {})

    def test_lease_is_renewed_before_it_expires_despite_two_silent_servers(self):
        is_renewed, stop, renewal_delays = threading.Event(), threading.Event(), []

        def record_renewal(path):
            if path == "/v1/changes/renew":
                is_renewed.set()
            return {}

        def wait_for_renewal(_):
            start = time.monotonic()
            is_renewed.wait(60)
            renewal_delays.append(time.monotonic() - start)
            stop.set()

        _, urls = self.start_servers(lambda path: BATCH if path == "/v1/changes/receive" else SILENCE, lambda _: SILENCE, record_renewal)
        self.create_client(urls).consume("billing", wait_for_renewal, stop=stop)
        self.assertLess(renewal_delays[0], consumer._LEASE_SECONDS)

    def test_receive_keeps_its_longer_timeout_after_an_empty_page(self):
        stop, is_leased = threading.Event(), False

        def respond(path):
            """The batch needs a timeout of over 20 s. A receive that has timed out holds its lease during the next one."""
            nonlocal is_leased
            if len(log) > 20:
                stop.set()
            if path != "/v1/changes/receive" or is_leased:
                is_leased = False
                return {"transactions": []}
            is_leased = int(log[-1][1]) <= 20_000
            return "deadline_exceeded" if is_leased else BATCH

        [log], urls = self.start_servers(respond)
        self.create_client(urls).consume("billing", lambda _: stop.set(), stop=stop)
        self.assertEqual(log[-1][0], "/v1/changes/acknowledge")

    def test_resolved_request_is_not_reported_as_unknown(self):
        def raise_at_once(_, error):
            raise error

        _, urls = self.start_servers(lambda path: {"committed": False} if path == "/v1/resolve" else "unknown")
        self.enterContext(mock.patch.object(transport.Backoff, "wait_or_raise", raise_at_once))
        with self.assertRaises(qgraph.QGraphError) as caught:
            self.create_client(urls).call("reassign", "a")
        self.assertNotIn("unknown", str(caught.exception))

    def test_request_over_the_size_limit_is_not_sent(self):
        [log], urls = self.start_servers(lambda _: "resource_exhausted")
        with self.assertRaises(qgraph.QGraphError) as caught:
            self.create_client(urls, timeout=1).send_request("get", {"keys": ["k" * 1000] * 40_000})
        self.assertEqual((caught.exception.code, log), ("invalid_argument", []))

    def test_watch_waits_for_a_header_no_longer_than_a_read(self):
        _, urls = self.start_servers(lambda _: SILENCE, lambda _: SILENCE, lambda _: FRAME)
        start = time.monotonic()
        with contextlib.closing(self.create_client(urls, timeout=10).watch(keys=["a"])) as frames:
            self.assertTrue(next(frames).is_initial)
        self.assertLess(time.monotonic() - start, watch._SILENCE_SECONDS)

    @mock.patch.object(watch, "_SILENCE_SECONDS", 1)
    def test_watch_tries_each_server_once_although_silence_outlasts_the_timeout(self):
        logs, urls = self.start_servers(lambda _: SILENCE_AFTER_HEADER, lambda _: SILENCE_AFTER_HEADER, lambda _: FRAME)
        with contextlib.closing(self.create_client(urls, timeout=0.5).watch(keys=["a"])) as frames:
            self.assertTrue(next(frames).is_initial)
        self.assertRaises(qgraph.QGraphError, next, self.create_client(urls[:2], timeout=0.5).watch(keys=["a"]))
        self.assertEqual([len(log) for log in logs[:2]], [2, 2])

    def test_silent_server_gets_no_request_with_a_lengthened_timeout(self):
        def time_out(_):
            time.sleep(1.1)
            return "deadline_exceeded"

        logs, urls = self.start_servers(time_out, lambda _: SILENCE, lambda _: {})
        self.create_client(urls).send_request("get", {})
        self.assertEqual(logs[1], [("/healthz", None)])
        self.assertGreater(int(logs[2][-1][1]), 2000)

    @mock.patch.object(transport, "_SILENT_SERVER_SKIP_SECONDS", 600, create=True)
    def test_failover_skips_a_server_that_was_silent(self):
        responses = iter(["unavailable", "unavailable", {}])
        respond = lambda path: {} if path == "/healthz" else next(responses)  # noqa: E731
        logs, urls = self.start_servers(lambda _: SILENCE, respond, respond)
        self.create_client(urls).send_request("get", {})
        self.assertEqual(len(logs[0]), 1)

    def test_connect_tries_the_next_address_unless_a_signal_handler_has_raised(self):
        _, [url] = self.start_servers(lambda _: {})
        error, connect, resolve = TimeoutError("time limit"), socket.socket.connect, socket.getaddrinfo

        def raise_error(*_):
            raise error

        def refuse_connection():
            raise ConnectionRefusedError

        def connect_after_a_fault(connection, address):
            if faults:
                faults.pop()()
            connect(connection, address)

        def resolve_twice(host, port, *arguments, **options):
            return [entry for _ in range(1 + (host == "cluster.test")) for entry in resolve("127.0.0.1", port, *arguments, **options)]

        self.addCleanup(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, raise_error))
        self.enterContext(mock.patch.object(socket.socket, "connect", connect_after_a_fault))
        self.enterContext(mock.patch("socket.getaddrinfo", resolve_twice))
        self.enterContext(mock.patch.object(transport.Backoff, "wait_or_raise", side_effect=AssertionError("the request was repeated")))
        client = self.create_client(url.replace("127.0.0.1", "cluster.test"))
        faults = [lambda: signal.raise_signal(signal.SIGUSR1)]
        with self.assertRaises(TimeoutError) as caught:
            client.send_request("get", {})
        self.assertIs(caught.exception, error)
        faults = [refuse_connection]
        self.assertEqual(client.send_request("get", {}), {})
