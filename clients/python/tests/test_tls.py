"""Runs against the TLS cluster that test/languages starts. The dispatcher may read the shipments of Leeds, and write notes."""

import contextlib
import os
import ssl
import subprocess
import unittest

import qgraph


def connect(token):
    context = ssl.create_default_context(cafile=os.environ["QGRAPH_TLS_CA"])
    return qgraph.Client(os.environ["QGRAPH_URLS"].split(","), token=token, ssl_context=context, timeout=60)


class RangeRightTest(unittest.TestCase):
    def setUp(self):
        self.admin = self.enterContext(connect(os.environ["ADMIN_TOKEN"]))
        self.dispatcher = self.enterContext(connect(lambda: os.environ["DISPATCHER_TOKEN"]))
        self.admin.send_request("createindex", {"name": "board", "prefix": "shipment/", "fields": ["depot"]})
        self.put_shipment("shipment/1", "leeds")
        self.put_shipment("shipment/2", "leeds")

    def put_shipment(self, key, depot):
        self.admin.update(lambda tx: tx.put_json(key, {"depot": depot}))

    def test_object_that_leaves_the_range_causes_a_rerun(self):
        for next_step in "get", "validation", "commit":
            self.put_shipment("shipment/1", "leeds")

            def list_shipments(tx, next_step=next_step):
                keys = tx.query(index="board", equal=["leeds"], keys_only=True).keys
                if next_step == "get":
                    self.put_shipment("shipment/1", "york")
                tx.get_many(keys)
                self.put_shipment("shipment/1", "york")
                if next_step == "commit":
                    tx.put_json("note/1", keys)
                return keys

            self.assertEqual(self.dispatcher.update(list_shipments), ["shipment/2"], next_step)

    def test_object_that_leaves_the_range_and_returns_is_not_denied(self):
        def read_listed_shipments(tx):
            page = tx.query(index="board", equal=["leeds"], keys_only=True)
            self.assertEqual(page.objects, [])
            if runs:
                return len(tx.get_many(page.keys))
            runs.append(self.put_shipment("shipment/1", "york"))
            try:
                return tx.get_many(page.keys)
            finally:
                self.put_shipment("shipment/1", "leeds")

        runs = []
        self.assertEqual(self.dispatcher.view(read_listed_shipments), 2)
        with self.assertRaises(qgraph.QGraphError) as caught:
            self.dispatcher.view(lambda tx: tx.get_many([*tx.query(index="board", equal=["leeds"], keys_only=True).keys, "shipment/9"]))
        self.assertEqual(caught.exception.code, "permission_denied")

    def test_watch_continues_with_a_new_token(self):
        def issue_token():
            command = [os.environ["QGRAPH"], "certs", "token", "report", "--read", "shipment/", "--lifetime", "4s"]
            return subprocess.check_output([*command, "--dir", os.path.dirname(os.environ["QGRAPH_TLS_CA"])], text=True).strip()

        with connect(issue_token) as client, contextlib.closing(client.watch(keys=["shipment/1"])) as frames:
            self.assertEqual([next(frames).is_initial, next(frames).is_initial], [True, True])
        with self.assertRaises(qgraph.QGraphError) as caught:
            next(self.dispatcher.watch(keys=["secret"]))
        self.assertEqual(caught.exception.code, "permission_denied")

    def test_consistent_denial_is_raised_without_a_rerun(self):
        def ignore_denial(tx):
            with contextlib.suppress(qgraph.QGraphError):
                tx.get("shipment/9")
            tx.put("note/denied", "")

        for denied_step in lambda tx: tx.get("shipment/9"), lambda tx: tx.delete("shipment/1"), ignore_denial:
            runs = []
            with self.assertRaises(qgraph.QGraphError) as caught:
                self.dispatcher.update(lambda tx, runs=runs, step=denied_step: (runs.append(tx.get("shipment/1")), step(tx)))
            self.assertEqual((caught.exception.code, len(runs)), ("permission_denied", 1))
        self.assertFalse(self.admin.view(lambda tx: tx.get_many(["note/denied"])[0].exists))

    def test_reader_calls_without_an_idempotency_key(self):
        directory = os.path.dirname(os.environ["QGRAPH_TLS_CA"])
        command = [os.environ["QGRAPH"], "certs", "token", "report", "--read", "shipment/", "--dir", directory]
        with connect(subprocess.check_output(command, text=True).strip()) as client:
            with self.assertRaises(qgraph.QGraphError) as raised:
                client.call("absent", "shipment/1")
            self.assertEqual(raised.exception.failure.get("functionCode"), "unknown_function")
            self.assertRaisesRegex(qgraph.QGraphError, "permission_denied", client.call, "absent", "shipment/1", idempotency_key="own")

    def test_malformed_token_is_a_definite_failure(self):
        with connect(os.environ["ADMIN_TOKEN"] + "\n") as client, self.assertRaisesRegex(ValueError, "line break"):
            client.update(lambda tx: tx.delete("note/1"))
