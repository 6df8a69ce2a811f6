import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { Client, type WatchOptions } from "@dalmoor-freight/qgraph";
import { WebSocket, WebSocketServer } from "ws";
import * as wire from "../dist/wire.js";
import { waitUntil } from "./cluster.js";

type Batch = MessageInitShape<typeof wire.ResponseBatchSchema>;
type Answer = (operation: wire.Request["operation"]) => Partial<Pick<wire.Response, "feed" | "failure" | "items" | "range" | "indexes" | "call" | "grant" | "indexedPrefixes">>;

/** Starts a server with one shard. openSession is called for each connection, and returns what answers its requests. Each batch has the current batchFields. */
async function startServer(context: TestContext, openSession: (send: (batch: Batch) => void, socket: WebSocket) => Answer, welcome = {}, batchFields = {}) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  await once(server, "listening");
  server.on("connection", async (socket) => {
    await once(socket, "message");
    socket.send(toBinary(wire.WelcomeSchema, create(wire.WelcomeSchema, { clusterId: 1n, shardCount: 1, clusterVersion: 4, hasAdvisoryLocks: true, ...welcome })));
    const send = (batch: Batch) => socket.send(toBinary(wire.ResponseBatchSchema, create(wire.ResponseBatchSchema, { ...batchFields, ...batch })));
    const answer = openSession(send, socket);
    socket.on("message", (data: Buffer) => {
      send({ responses: fromBinary(wire.RequestBatchSchema, data).requests.map(({ id, operation }) => ({ id, ...answer(operation) })) });
    });
  });
  const stop = () => (server.close(), server.clients.forEach((socket) => socket.terminate()));
  context.after(stop);
  return { address: `127.0.0.1:${(server.address() as AddressInfo).port}`, stop };
}

async function connect(context: TestContext, address: string, options: Partial<Parameters<typeof Client.connect>[0]> = {}): Promise<Client> {
  const client = await Client.connect({ urls: [`http://${address}`], pingTimeoutMs: 60_000, timeoutMs: 60_000, ...options });
  context.after(() => client.close());
  return client;
}

const createFailure = (code: wire.Code) => ({ failure: create(wire.FailureSchema, { code }) });
const createItem = (key: string, version = 1n) => create(wire.ItemSchema, { key, version });
const answerRead: Answer = (operation) => (operation.case === "read" ? { items: operation.value.keys.map((key) => createItem(key)) } : {});
const windowSize = 64n;

/**
 * Serves one watch, with one object per key or prefix. During a load it sends one frame per page, as under steady writes,
 * and like a real server it requests the load again if the client leaves a whole window unreported.
 */
function createHub(send: (batch: Batch) => void, state: { pageCount: number; reloadAtPage?: number; refusalCount?: number }): Answer {
  let [id, position, reportedPosition, reloadPosition, version] = [0n, 0n, 0n, 0n, 1n];
  const sendFrame = (frame: { reloadShards?: number[]; consistent?: boolean }) => send({ watchFrames: [{ id, position: ++position, ...frame }] });
  const requestReload = () => (sendFrame({ reloadShards: [0] }), (reloadPosition = position));
  return (operation) => {
    if (operation.case === "watch") {
      const isBlocked = position - reportedPosition >= windowSize;
      if (id === operation.value.id && state.refusalCount && state.refusalCount--) return createFailure(wire.Code.RETRY);
      if (id !== operation.value.id || isBlocked) ((id = operation.value.id), requestReload());
      else if (operation.value.loadedPosition === reloadPosition) sendFrame({ consistent: true });
      reportedPosition = operation.value.position;
      return {};
    }
    if (++state.pageCount > 2000) return createFailure(wire.Code.INVALID);
    if (state.pageCount === state.reloadAtPage) (version++, requestReload());
    if (position - reportedPosition < windowSize) sendFrame({});
    if (operation.case === "read") return { items: [createItem(operation.value.keys[0]!, version)] };
    const { start, end } = operation.value as wire.ScanRequest;
    return { items: [createItem(start, version)], range: create(wire.RangeReadSchema, { start, end }) };
  };
}

async function readFirstFrame(context: TestContext, options: WatchOptions, state: Parameters<typeof createHub>[1]) {
  const client = await connect(context, (await startServer(context, (send) => createHub(send, state))).address);
  for await (const frame of client.watch(options)) return frame;
  assert.fail("the watch has ended without a frame");
}

const taggedKeys = Array.from({ length: 200 }, (_, index) => `{${1000 + index}}`);

for (const options of [{ keys: taggedKeys }, { prefixes: taggedKeys }]) {
  test(`a load of ${Object.keys(options)} finishes although it outlasts the window`, async (context) => {
    const state = { pageCount: 0 };
    assert.deepEqual((await readFirstFrame(context, options, state)).objects.map(({ key }) => key), taggedKeys);
    assert.equal(state.pageCount, taggedKeys.length);
  });

  test(`a reload during a load of ${Object.keys(options)} discards its earlier reads`, async (context) => {
    const { objects } = await readFirstFrame(context, options, { pageCount: 0, reloadAtPage: 70 });
    assert.deepEqual(objects.map(({ version }) => version), taggedKeys.map(() => 2n));
  });
}

test("a load scans prefixes concurrently", async (context) => {
  let batchCount = 0;
  const { address } = await startServer(context, (send, socket) => (socket.on("message", () => batchCount++), createHub(send, { pageCount: 0 })));
  for await (const _ of (await connect(context, address)).watch({ prefixes: taggedKeys })) break;
  assert.ok(batchCount < taggedKeys.length / 2, `the load took ${batchCount} round trips`);
});

test("a watch ends once it grows past 100,000 objects", async (context) => {
  const { address } = await startServer(context, (send) => (operation) => {
    if (operation.case === "watch" && operation.value.prefixes.length > 0) {
      const items = Array.from({ length: 100_000 }, (_, index) => createItem(`{a}${index}`));
      sendItems = (position, items) => send({ watchFrames: [{ id: operation.value.id, position, consistent: true, items }] });
      sendItems(1n, items);
    }
    return {};
  });
  let sendItems: (position: bigint, items: wire.Item[]) => void;
  const frames = (await connect(context, address)).watch({ prefixes: ["{a}"] })[Symbol.asyncIterator]();
  await frames.next();
  sendItems!(2n, [createItem("{a}last")]);
  await assert.rejects(frames.next(), { code: "too_large" });
});

test("a nested prefix is not loaded again", async (context) => {
  const state = { pageCount: 0 };
  await readFirstFrame(context, { prefixes: ["{a}/open/", "{a}/", "{a}/sent/", "{b}"] }, state);
  assert.equal(state.pageCount, 2);
});

test("a watch survives a stopping session server", async (context) => {
  assert.equal((await readFirstFrame(context, { keys: ["a"] }, { pageCount: 0, refusalCount: 2 })).objects.length, 1);
});

test("a client that only watches dials one other server while all are slow", async (context) => {
  const silentServers = Array.from({ length: 3 }, () => new WebSocketServer({ host: "127.0.0.1", port: 0 }));
  await Promise.all(silentServers.map((server) => once(server, "listening")));
  let [dialCount, isStalled] = [0, false];
  for (const server of silentServers) {
    server.on("connection", () => dialCount++);
    context.after(() => (server.close(), server.clients.forEach((socket) => socket.terminate())));
  }
  const httpAddresses = silentServers.map((server) => `127.0.0.1:${(server.address() as AddressInfo).port}`);
  const openSession = (_: unknown, socket: WebSocket): Answer => {
    socket.send = () => (isStalled = true);
    return () => ({});
  };
  const client = await connect(context, (await startServer(context, openSession, { server: 1, httpAddresses })).address);
  const watcher = client.watch({ keys: ["a"] });
  const reading = watcher[Symbol.asyncIterator]().next();
  await waitUntil(() => isStalled && dialCount > 0);
  await sleep(600);
  watcher.close();
  await reading;
  assert.equal(dialCount, 1);
});

test("a client with one URL dials it again to leave an isolated server", async (context) => {
  let connectionCount = 0;
  const { address } = await startServer(context, (send) => {
    if (++connectionCount > 1) return answerRead;
    return () => (send({ isUnhealthySessionServer: true }), createFailure(wire.Code.UNAVAILABLE));
  });
  const client = await connect(context, address, { discoverServers: false });
  assert((await client.view((tx) => tx.get("a"))).exists);
});

test("a client moves to a server that has joined after it connected", async (context) => {
  const joined = await startServer(context, () => answerRead);
  const first = await startServer(context, (send) => (operation) => {
    send({ addresses: ["joined:7400"], httpAddresses: [joined.address] });
    return answerRead(operation);
  });
  let isConnected = true;
  const client = await connect(context, first.address, { onConnectionChange: (url) => (isConnected = url !== undefined) });
  await client.view((tx) => tx.get("first"));
  first.stop();
  await waitUntil(() => !isConnected);
  assert((await client.view((tx) => tx.get("joined"))).exists);
});

test("a download after a failover may outlast the wait for servers", async (context) => {
  const [chunkCount, chunkBytes] = [50, 16 << 10];
  const items = [create(wire.ItemSchema, { key: "a", version: 1n, clock: new Uint8Array(chunkCount * chunkBytes) })];
  let connectionCount = 0;
  const { address } = await startServer(context, (_, socket) => {
    const isFirst = ++connectionCount === 1;
    const send = socket.send.bind(socket);
    socket.send = async (message: Uint8Array) => {
      if (isFirst) return socket.terminate();
      if (message.length <= chunkBytes) return send(message);
      socket.pause();
      send(String(message.length));
      for (let start = 0; start < message.length; start += chunkBytes) await sleep(100).then(() => send(message.subarray(start, start + chunkBytes)));
      socket.resume();
    };
    return (operation) => (operation.case === "read" ? { items } : {});
  });
  const client = await connect(context, address, { pingTimeoutMs: 2000 });
  assert((await client.view((tx) => tx.get("a"))).exists);
});

test("the locations of moved objects outlast a connection", async (context) => {
  const [sockets, hints]: [WebSocket[], number[][]] = [[], []];
  const { address } = await startServer(context, (_, socket) => {
    sockets.push(socket);
    return (operation) => {
      if (operation.case !== "read") return {};
      hints.push(operation.value.locations);
      return { items: [{ ...createItem("moved"), location: 1 }] };
    };
  });
  let isConnected = true;
  const client = await connect(context, address, { onConnectionChange: (url) => (isConnected = url !== undefined) });
  await client.view((tx) => tx.get("moved"));
  sockets[0]!.terminate();
  await waitUntil(() => !isConnected || sockets.length > 1);
  await client.view((tx) => tx.get("moved"));
  assert.deepEqual(hints, [[], [1]]);
});

test("createIndex returns after an outage during the build", async (context) => {
  const describeIndex = (state: wire.IndexState) => ({ indexes: create(wire.IndexResponseSchema, { id: 1n, indexes: [{ id: 1n, state }] }) });
  let outageEndMs: number | undefined;
  const { address } = await startServer(context, (_, socket) => (operation) => {
    if (outageEndMs === undefined && operation.case === "indexes" && !operation.value.create) return { indexes: create(wire.IndexResponseSchema) };
    if (outageEndMs === undefined) return ((outageEndMs = performance.now() + 5000), describeIndex(wire.IndexState.BUILDING));
    if (performance.now() < outageEndMs) socket.terminate();
    return describeIndex(wire.IndexState.READY);
  });
  const client = await connect(context, address, { pingTimeoutMs: 2000 });
  await client.createIndex({ name: "built", fields: ["field"] }, { timeoutMs: 30_000 });
});

test("createIndex and dropIndex are conditional on the latest change count", async (context) => {
  const expectedCounts: (bigint | undefined)[] = [];
  const { address } = await startServer(context, () => (operation) => {
    if (operation.case !== "indexes") return {};
    const { create: definition, drop, expectedChangeCount } = operation.value;
    if (!definition && !drop) return { indexes: create(wire.IndexResponseSchema, { changeCount: 3n }) };
    expectedCounts.push(expectedChangeCount);
    if (expectedChangeCount === 3n) return { indexes: create(wire.IndexResponseSchema, { changeCount: 4n, isOutdated: true }) };
    return { indexes: create(wire.IndexResponseSchema, { id: 1n, indexes: [{ id: 1n, state: wire.IndexState.READY }] }) };
  });
  const client = await connect(context, address);
  await client.createIndex({ name: "built", fields: ["field"] });
  await client.dropIndex("built");
  assert.deepEqual(expectedCounts, [3n, 4n, 3n, 4n]);
});

test("createIndex and dropIndex apply once if a response is lost and another client undoes the change", async (context) => {
  for (const isDrop of [false, true]) {
    const expectedCounts: (bigint | undefined)[] = [];
    const listIndex = (id: bigint) => (isDrop ? [{ id, definition: { name: "built" }, state: wire.IndexState.READY }] : []);
    const { address } = await startServer(context, (_, socket) => (operation) => {
      if (operation.case !== "indexes") return {};
      const { expectedChangeCount } = operation.value;
      if (expectedChangeCount === undefined) return { indexes: create(wire.IndexResponseSchema, { changeCount: 3n, indexes: listIndex(1n) }) };
      if (expectedCounts.push(expectedChangeCount) === 1) return (socket.terminate(), {});
      return { indexes: create(wire.IndexResponseSchema, { changeCount: 5n, isOutdated: expectedChangeCount !== 5n, indexes: listIndex(2n) }) };
    });
    const client = await connect(context, address, { pingTimeoutMs: 20_000 });
    if (isDrop) await client.dropIndex("built");
    else await assert.rejects(client.createIndex({ name: "built", fields: ["field"] }), /may have been created and dropped/);
    assert.deepEqual(expectedCounts, [3n, 3n]);
  }
});

test("createIndex and dropIndex say that the outcome is unknown only if a request got no answer", async (context) => {
  let outcomes: (wire.Code | "disconnect")[] = [];
  const { address } = await startServer(context, (_, socket) => (operation) => {
    if (operation.case !== "indexes") return {};
    if (operation.value.expectedChangeCount === undefined) return { indexes: create(wire.IndexResponseSchema) };
    const outcome = outcomes.shift()!;
    return outcome === "disconnect" ? (socket.terminate(), {}) : createFailure(outcome);
  });
  const client = await connect(context, address, { pingTimeoutMs: 20_000 });
  for (const call of [() => client.createIndex({ name: "built", fields: ["field"] }), () => client.dropIndex("built")]) {
    outcomes = ["disconnect", wire.Code.PERMISSION_DENIED];
    await assert.rejects(call(), { code: "permission_denied", message: /the outcome is unknown/ });
    outcomes = [wire.Code.PERMISSION_DENIED];
    await assert.rejects(call(), { code: "permission_denied", message: "qgraph: permission denied: " });
    outcomes = ["disconnect", wire.Code.INVALID];
    await assert.rejects(call(), { code: "invalid", message: "qgraph: invalid: " });
  }
});

test("a watch survives a failure of the token function", async (context) => {
  let [sessionCount, tokenCount] = [0, 0];
  const { address } = await startServer(context, (send, socket) => (++sessionCount === 1 ? () => (socket.terminate(), {}) : createHub(send, { pageCount: 0 })));
  const token = async () => (++tokenCount === 2 ? Promise.reject(new Error("fetch failed")) : "token");
  const { value } = await (await connect(context, address, { token })).watch({ keys: ["a"] })[Symbol.asyncIterator]().next();
  assert.deepEqual([value?.objects.length, tokenCount], [1, 3]);
});

test("the wait of a read of changes is no outage, and its repeat waits only for the rest", async (context) => {
  const waitsMs: number[] = [];
  const { address } = await startServer(context, (_, socket) => (operation) => {
    if (waitsMs.push((operation.value as wire.FeedRequest).read!.waitMs) > 1) return {};
    socket.send = () => {};
    const heartbeat = setInterval(() => WebSocket.prototype.send.call(socket, new Uint8Array(), {}), 200);
    setTimeout(() => (clearInterval(heartbeat), socket.terminate()), 4500);
    return {};
  });
  const client = await connect(context, address, { pingTimeoutMs: 2000 });
  await client.changes.read({ after: "earliest", waitMs: 20_000 });
  assert(waitsMs.length === 2 && waitsMs[1]! <= 16_000, `the requests wait for ${waitsMs} ms`);
});

test("a read of the feed after latest waits at a fixed cursor", async (context) => {
  const reads: [string, boolean][] = [];
  const { address } = await startServer(context, () => (operation) => {
    if (operation.case !== "feed") return {};
    reads.push([operation.value.read!.after, operation.value.read!.waitMs > 0]);
    return { feed: create(wire.FeedResponseSchema, { page: toBinary(wire.FeedPageSchema, create(wire.FeedPageSchema, { cursor: "cursor" })) }) };
  });
  const client = await connect(context, address, { pingTimeoutMs: 20_000 });
  await client.changes.read({ after: "latest", waitMs: 20_000 });
  assert.deepEqual(reads, [["latest", false], ["cursor", true]]);
});

test("the failovers during one wait do not add up to an outage", async (context) => {
  let [validationCount, outageEndMs] = [0, 0];
  const { address } = await startServer(context, (_, socket) => (operation) => {
    if (operation.case !== "validate" || operation.value.wait === 0n) return answerRead(operation);
    if (performance.now() < (outageEndMs ||= performance.now() + 800)) return (socket.terminate(), {});
    outageEndMs = 0;
    return ++validationCount > 6 ? createFailure(wire.Code.STALE) : {};
  });
  const client = await connect(context, address, { pingTimeoutMs: 2000, cacheBytes: 0 });
  await client.update(async (tx) => (await tx.get("a"), validationCount > 6 || tx.wait()));
});

test("a wait outlasts the refusals of its validation", async (context) => {
  let validationCount = 0;
  const { address } = await startServer(context, () => (operation) => {
    if (operation.case !== "validate" || operation.value.wait === 0n) return answerRead(operation);
    return createFailure(++validationCount > 4 ? wire.Code.STALE : wire.Code.OVERLOADED);
  });
  const client = await connect(context, address, { cacheBytes: 0 });
  await client.update(async (tx) => (await tx.get("a"), validationCount > 4 || tx.wait()));
});

test("refusals to wait for a leader count as an outage", async (context) => {
  const { address } = await startServer(context, () => () => ({ failure: create(wire.FailureSchema, { code: wire.Code.RETRY, lacksLeader: true }) }));
  const client = await connect(context, address, { pingTimeoutMs: 2000, timeoutMs: 30_000 });
  await assert.rejects(client.view((tx) => tx.get("a")), /waited .* for servers or leaders/);
});

test("a request that follows an outage has the rest of the outage limit", async (context) => {
  const leaderTimeoutsMs: number[] = [];
  const { address } = await startServer(context, (_, socket) => {
    socket.on("message", (data: Buffer) => {
      const reads = fromBinary(wire.RequestBatchSchema, data).requests.filter(({ operation }) => operation.case === "read");
      leaderTimeoutsMs.push(...reads.map(({ leaderTimeoutMs }) => leaderTimeoutMs));
    });
    return (operation) => (leaderTimeoutsMs.length === 1 ? { failure: create(wire.FailureSchema, { code: wire.Code.RETRY, lacksLeader: true }) } : answerRead(operation));
  });
  await (await connect(context, address)).view((tx) => tx.get("a"));
  assert.deepEqual(leaderTimeoutsMs.map(Math.sign), [0, 1]);
});

test("a refused call is repeated only if it may wait for longer than a server lets it", async (context) => {
  let callCount = 0;
  const refusal = { failure: create(wire.FailureSchema, { code: wire.Code.OVERLOADED, isSaturated: true }) };
  const { address } = await startServer(context, () => (operation) => {
    if (operation.case !== "call") return {};
    return ++callCount <= 2 ? refusal : { call: create(wire.CallResultSchema) };
  });
  const client = await connect(context, address);
  await assert.rejects(client.call("f", "a", new Uint8Array(), { timeoutMs: 10_000 }), { code: "overloaded" });
  assert.equal(callCount, 1);
  await client.call("f", "a", new Uint8Array(), { timeoutMs: 100_000 });
  assert.equal(callCount, 3);
});

test("a live query starts after the frames that its client has seen", async (context) => {
  const highestCommitTime = 1n << 40n;
  const clientTimes: bigint[] = [];
  const { address } = await startServer(context, (send, socket) => {
    socket.on("message", (data: Buffer) => {
      for (const { operation, clientTime } of fromBinary(wire.RequestBatchSchema, data).requests) {
        if (operation.case !== "watch" || !operation.value.query) continue;
        clientTimes.push(clientTime);
        send({ watchFrames: [{ id: operation.value.id, position: 1n, consistent: true, members: {}, highestCommitTime }] });
      }
    });
    return () => ({});
  });
  const client = await connect(context, address);
  for (const key of ["a", "b"]) for await (const _ of client.watch({ keys: [key], counters: ["load"] })) break;
  assert.deepEqual(clientTimes, [0n, highestCommitTime]);
});

test("a change of a consumer names a version, and is not sent with a newer one after a lost response", async (context) => {
  for (const isDeletion of [false, true]) {
    const expectedVersions: bigint[] = [];
    const { address } = await startServer(context, (_, socket) => (operation) => {
      if (operation.case !== "feed") return {};
      const requestCount = expectedVersions.push(operation.value.expectedVersion);
      if (requestCount === 3) return (socket.terminate(), {});
      return { feed: create(wire.FeedResponseSchema, { currentVersion: BigInt(requestCount) }) };
    });
    const client = await connect(context, address, { pingTimeoutMs: 20_000 });
    if (isDeletion) await client.changes.deleteConsumer("jobs");
    else await assert.rejects(client.changes.resetConsumer("jobs"), /may have been stored and changed again/);
    assert.deepEqual(expectedVersions, [0n, 1n, 2n, 2n]);
  }
});

test("a deletion of a consumer starts again if the server knows that it has not applied", async (context) => {
  const expectedVersions: bigint[] = [];
  const { address } = await startServer(context, (_, socket) => (operation) => {
    if (operation.case !== "feed") return {};
    const requestCount = expectedVersions.push(operation.value.expectedVersion);
    if (requestCount === 2) return (socket.terminate(), {});
    if (requestCount === 3) return createFailure(wire.Code.STALE);
    return { feed: create(wire.FeedResponseSchema, { currentVersion: requestCount < 5 ? BigInt(requestCount) : 0n }) };
  });
  await (await connect(context, address, { pingTimeoutMs: 20_000 })).changes.deleteConsumer("jobs");
  assert.deepEqual(expectedVersions, [0n, 1n, 1n, 0n, 4n]);
});

test("calls about consumers outlast a change of leader", async (context) => {
  let requestCount = 0;
  const feed = create(wire.FeedResponseSchema, { consumers: [{ name: "jobs" }] });
  const { address } = await startServer(context, () => (operation) => {
    if (operation.case !== "feed") return {};
    return ++requestCount % 4 === 0 ? { feed } : createFailure(wire.Code.UNAVAILABLE);
  });
  const { changes } = await connect(context, address, { discoverServers: false });
  assert.equal((await changes.createConsumer("jobs")).name, "jobs");
  assert.equal((await changes.listConsumers()).length, 1);
});

test("follow waits for a page that outlasts the client's timeout", async (context) => {
  let requestCount = 0;
  const page = toBinary(wire.FeedPageSchema, create(wire.FeedPageSchema, { transactions: [{ cursor: "1" }] }));
  const { address } = await startServer(context, (_, socket) => {
    const sendFrame = socket.send.bind(socket);
    return (operation) => {
      if (operation.case !== "feed") return {};
      const delayMs = ++requestCount === 1 ? 3000 : 0;
      socket.send = (data: Uint8Array) => void setTimeout(() => sendFrame(data), delayMs);
      return { feed: create(wire.FeedResponseSchema, { page }) };
    };
  });
  const { changes } = await connect(context, address, { discoverServers: false, timeoutMs: 2000 });
  assert.equal((await changes.follow({ after: "earliest" }).next()).value.cursor, "1");
  assert.equal(requestCount, 1);
});

test("a worker renews neither a lost lease nor the receipt of a refused receive", async (context) => {
  const renewedLeases: bigint[] = [];
  const page = toBinary(wire.FeedPageSchema, create(wire.FeedPageSchema, { lease: 7n, transactions: [{ cursor: "1" }] }));
  const refusalsEndAtMs = Date.now() + 3000;
  const { address } = await startServer(context, () => (operation) => {
    if (operation.case !== "feed") return {};
    const { settle } = operation.value;
    if (settle?.settlement === wire.Settlement.RENEW) renewedLeases.push(settle.lease);
    if (settle === undefined && Date.now() < refusalsEndAtMs) return createFailure(wire.Code.OVERLOADED);
    return { feed: create(wire.FeedResponseSchema, settle === undefined ? { page } : { isLeaseLost: true }) };
  });
  const { changes } = await connect(context, address, { discoverServers: false });
  const failAfterTwoRenewalPeriods = () => new Promise<void>((_, reject) => setTimeout(() => reject(new Error("the handler has ended")), 5500));
  await assert.rejects(changes.consume("jobs", failAfterTwoRenewalPeriods), /the handler has ended/);
  assert.deepEqual(renewedLeases, [7n]);
});

test("calls on an unavailable shard do not keep reloading a watch of other keys", { timeout: 60_000 }, async (context) => {
  const [callCount, maxLoadCount] = [20, 10];
  const state = { pageCount: 0 };
  let pageCountAtConnection = 0;
  const { address } = await startServer(context, (send) => {
    pageCountAtConnection = state.pageCount;
    const answerWatch = createHub(send, state);
    return (operation) => {
      if (operation.case === "read" && operation.value.keys[0] === "lost") return createFailure(wire.Code.UNAVAILABLE);
      return operation.case === "read" || operation.case === "watch" ? answerWatch(operation) : {};
    };
  });
  let nowMs = performance.now();
  context.mock.method(performance, "now", () => nowMs);
  const client = await connect(context, address, { discoverServers: false });
  const watcher = client.watch({ keys: ["healthy"], intervalMs: 1 });
  const watching = (async () => {
    for await (const _ of watcher);
  })();
  for (let index = 0; index < callCount; index++) {
    while (state.pageCount === pageCountAtConnection) await sleep(10, undefined, { signal: context.signal });
    nowMs += 1100;
    await assert.rejects(client.view((tx) => tx.get("lost")), { code: "unavailable" });
  }
  watcher.close();
  await watching;
  assert.ok(state.pageCount <= maxLoadCount, `the watch was loaded ${state.pageCount} times, expected at most ${maxLoadCount}`);
});

test("the session moves to the preferred zone", async (context) => {
  const preferred = await startServer(context, () => answerRead, { server: 2, preferredZone: { ids: [2] } });
  const httpAddresses = [preferred.address];
  const distant = await startServer(context, () => answerRead, { server: 1, httpAddresses, preferredZone: { ids: [2], httpAddresses } });
  const urls: (string | undefined)[] = [];
  const client = await connect(context, distant.address, { onConnectionChange: (url) => urls.push(url) });
  await waitUntil(() => urls.length === 2);
  distant.stop();
  await client.view((tx) => tx.get("truck"));
  assert.deepEqual(urls.map((url) => new URL(url!).host), [distant.address, preferred.address]);
});

test("the session moves to the server that its server advises", async (context) => {
  const advised = await startServer(context, () => answerRead);
  const advise = (send: (batch: Batch) => void): Answer => (operation) => (send({ advisedServer: { httpAddress: advised.address } }), answerRead(operation));
  const first = await startServer(context, advise, { httpAddresses: [advised.address] });
  let sessionServerUrl: string | undefined;
  const client = await connect(context, first.address, { onConnectionChange: (url) => (sessionServerUrl = url) });
  await client.view((tx) => tx.get("truck"));
  await waitUntil(() => sessionServerUrl?.includes(advised.address) === true);
});

test("the wait for an index does not take that with the same ID in another cluster for it", async (context) => {
  let requestCount = 0;
  const answerIndexes: Answer = () => {
    const [clusterId, name, state] = ++requestCount <= 2 ? [1n, "rank", wire.IndexState.BUILDING] : [2n, "other", wire.IndexState.READY];
    return { indexes: create(wire.IndexResponseSchema, { id: 1n, clusterId, indexes: [{ id: 1n, definition: { name }, state }] }) };
  };
  const client = await connect(context, (await startServer(context, () => answerIndexes)).address);
  await assert.rejects(client.createIndex({ name: "rank", fields: ["rank"] }), { code: "unavailable" });
});

test("the wait for a schema does not take the counts of another cluster for its enforcement", async (context) => {
  let requestCount = 0;
  const answerSchemas: Answer = () => {
    const [clusterId, enforcedChangeCount] = ++requestCount <= 2 ? [1n, 0n] : [2n, 9n];
    return { indexes: create(wire.IndexResponseSchema, { clusterId, schemas: { changeCount: 1n, enforcedChangeCount } }) };
  };
  const client = await connect(context, (await startServer(context, () => answerSchemas)).address);
  await assert.rejects(client.setSchema("load/", true), { code: "unavailable" });
});

test("createIndex sends no new definition below cluster version 3", async (context) => {
  const createdNames: string[] = [];
  const indexes = create(wire.IndexResponseSchema, { id: 1n, indexes: [{ id: 1n, definition: { name: "old" }, state: wire.IndexState.READY }] });
  const answer: Answer = (operation) => {
    if (operation.case === "indexes" && operation.value.create) createdNames.push(operation.value.create.name);
    return { indexes };
  };
  const client = await connect(context, (await startServer(context, () => answer, { clusterVersion: 2 })).address);
  await client.createIndex({ name: "old", fields: ["field"] });
  await assert.rejects(client.createIndex({ name: "new", fields: ["tags[]"] }), /finish the upgrade/);
  assert.deepEqual(createdNames, ["old"]);
});

test("an update describes its indexed writes after a refused lock, and releases a lock whose commit is not admitted", async (context) => {
  const lockRequests: wire.LockRequest[] = [];
  const releasedLocks: bigint[] = [];
  const commitCodes = [wire.Code.STALE, wire.Code.OVERLOADED];
  const indexedPrefixes = create(wire.IndexedPrefixesSchema, { catalogVersion: 1n, prefixes: ["a"] });
  const { address } = await startServer(context, (_, socket) => {
    socket.on("message", (data: Buffer) => releasedLocks.push(...fromBinary(wire.RequestBatchSchema, data).releases.map(({ transaction }) => transaction)));
    return (operation) => {
      if (operation.case === "read") return { items: [{ ...createItem("a"), hot: true }] };
      if (operation.case === "commit") return { indexedPrefixes, ...(commitCodes.length > 0 && createFailure(commitCodes.shift()!)) };
      if (operation.case !== "lock") return {};
      if (lockRequests.push(operation.value) === 1) return createFailure(wire.Code.LOCKED);
      const lock = BigInt(lockRequests.length);
      return { grant: create(wire.LockGrantSchema, { lock, key: "a", leaseUs: 4_000_000, members: [operation.value.member], shards: [0] }) };
    };
  });
  const client = await connect(context, address);
  await client.update(async (tx) => {
    await tx.get("a");
    tx.put("a", "new");
  });
  const [first, second] = lockRequests.map(({ parts }) => parts[0]!.writes[0]!);
  assert.deepEqual([first!.content.length > 0, second!.content.length > 0, second!.indexing?.previous !== undefined], [false, true, true]);
  await waitUntil(() => releasedLocks.includes(2n));
});

test("a detour avoids a server that has become unhealthy since its connection opened", async (context) => {
  const nowMs = performance.now();
  context.mock.method(performance, "now", () => nowMs); // a detour waits only about 50 ms for a dial
  const httpAddresses: string[] = [];
  let requestCount = 0;
  let unreachableAddresses: string[] = [];
  const health = { isUnhealthySessionServer: false };
  const refuse = () => ({ failure: create(wire.FailureSchema, { code: wire.Code.UNAVAILABLE, unreachableReplicas: unreachableAddresses.map((httpAddress) => ({ httpAddress })) }) });
  const sessionServer = await startServer(context, () => refuse, { httpAddresses });
  let reportUnhealthy = async () => {};
  const faulty = await startServer(context, (send, socket) => {
    reportUnhealthy = async () => {
      health.isUnhealthySessionServer = true;
      send({});
      socket.ping();
      await once(socket, "pong");
    };
    return (operation) => (health.isUnhealthySessionServer ? (requestCount++, refuse()) : answerRead(operation));
  }, {}, health);
  const healthy = await startServer(context, () => answerRead);
  httpAddresses.push(sessionServer.address, faulty.address, healthy.address);
  const client = await connect(context, sessionServer.address);
  unreachableAddresses = [faulty.address];
  await client.view((tx) => tx.get("first"));

  unreachableAddresses = [faulty.address, healthy.address];
  await reportUnhealthy();
  await client.view((tx) => tx.get("second"));
  assert.equal(requestCount, 0);
});
