import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { runAfterReadyEvents } from "#microtasks";
import { destroySocket, getThrottleDelayMs, openSocket, prepareTls } from "#socket";
import { Cache } from "./cache.js";
import { maxTimerMs } from "./deadline.js";
import type { DownloadHistory } from "./downloads.js";
import { connectionLostSignal, convertFailure, QGraphError } from "./errors.js";
import { ChunkAssembler, encodeFrames, maxRequestBytes } from "./frames.js";
import type { ClientOptions } from "./options.js";
import { startTokenRenewal } from "./token.js";
import * as wire from "./wire.js";

const protocolVersion = 1;
const livenessIntervalMs = 250;
/** While calls are pending, a server that is silent for this long is pinged. */
const busyPingMs = 50;
const idlePingMs = 2000;
const acknowledgementDelayMs = 5;
/** From this many pending calls on, a batch waits for the requests that the other received responses cause. */
const minDelayedCalls = 16;
/** The operations that can end a transaction, and so must follow all that the client has seen. */
const orderedOperations = new Set<wire.Request["operation"]["case"]>(["commit", "call", "validate", "traverse", "query"]);

/** A server's URL. ip selects one server if the URL's host name has several IP addresses. */
export interface Endpoint {
  url: string;
  ip?: string | undefined;
}

/** A failure that the socket has reported, as opposed to a timeout or the server's refusal. */
class SocketError extends Error {}

interface PendingCall {
  request: wire.Request;
  cache: Cache;
  resolve(response: wire.Response): void;
  reject(error: Error): void;
}

/** One WebSocket to a session server. It carries the messages of the client protocol. */
export class Connection {
  /** New for each connection, because subscriptions end with the connection. */
  readonly cache: Cache;
  /** Wakes the transaction with each wait ID that the server has not reported yet. */
  readonly waits = new Map<bigint, () => void>();
  readonly openedAtMs = performance.now();
  readonly closeListeners = new Set<() => void>();
  readonly batchListeners = new Set<(batch: wire.ResponseBatch) => void>();
  /** Called repeatedly while calls are pending and a ping is unanswered. */
  onLate: ((delayMs: number) => void) | undefined;
  /** Takes each chunk of a large response. */
  downloads: DownloadHistory | undefined;
  isClosed = false;
  /** What the server has last said of itself. */
  isUnhealthy: boolean;
  /** The highest commit time in any response to the client, which all its connections share (H3). */
  clientTime = { highest: 0n };
  /** As of the last response. A batch then lists what each member changes. */
  retainsChanges = false;

  readonly #socket: WebSocket;
  readonly #pingTimeoutMs: number;
  readonly #livenessTimer = setInterval(() => this.#checkLiveness(), livenessIntervalMs);
  readonly #pendingCalls = new Map<bigint, PendingCall>();
  readonly #chunks = new ChunkAssembler();
  #busyTimer: ReturnType<typeof setTimeout> | undefined;
  #lastId = 0n;
  readonly #encodedRequests: Uint8Array[] = [];
  /** The next batch, apart from its requests. */
  #outgoing: wire.RequestBatch | undefined;
  #isFlushScheduled = false;
  #isRetired = false;
  #clusterTime: bigint;
  #receivedAtMs = performance.now();
  #ping: { sentAtMs: number; bufferedBytes: number } | undefined;

  /** Connects to the server at an endpoint and completes the handshake. */
  static async open(endpoint: Endpoint, token: string, options: ClientOptions): Promise<Connection> {
    try {
      return await Connection.#openOnce(endpoint, token, options);
    } catch (error) {
      const timeoutMs = Math.min(options.pingTimeoutMs ?? 2000, maxTimerMs);
      if (!(error instanceof SocketError && (await prepareTls(endpoint.url, timeoutMs)))) throw error;
      return Connection.#openOnce(endpoint, token, options);
    }
  }

  static #openOnce({ url, ip }: Endpoint, token: string, options: ClientOptions): Promise<Connection> {
    const startMs = performance.now();
    const timeoutMs = Math.min((options.pingTimeoutMs ?? 2000) + getThrottleDelayMs(), maxTimerMs);
    const socket = openSocket(`${url.replace(/^http/, "ws")}/v1/session?chunks`, options.tls, ip);
    socket.binaryType = "arraybuffer";
    return new Promise((resolve, reject) => {
      const fail = (error: unknown) => {
        clearTimeout(timer);
        reject(error);
        socket.onerror = () => {}; // closing a socket that has not opened may report an error at once
        destroySocket(socket);
      };
      const timer = setTimeout(() => fail(new Error("handshake timed out")), timeoutMs);
      socket.onerror = (event) => {
        const message = (event as ErrorEvent).message || "connection failed";
        fail(message.includes("alert certificate expired") ? new QGraphError("permission_denied", "the client certificate has expired") : new SocketError(message));
      };
      socket.onclose = () => fail(new Error("connection closed"));
      socket.onopen = () => socket.send(toBinary(wire.HelloSchema, create(wire.HelloSchema, { protocolVersion, token })));
      socket.onmessage = (event) => {
        try {
          const connection = new Connection(url, ip, socket, decodeWelcome(event.data), performance.now() - startMs, options);
          if (typeof options.token === "function") startTokenRenewal(connection, options.token);
          resolve(connection);
          clearTimeout(timer);
        } catch (error) {
          fail(error);
        }
      };
    });
  }

  private constructor(
    readonly url: string,
    readonly ip: string | undefined,
    socket: WebSocket,
    readonly welcome: wire.Welcome,
    readonly handshakeMs: number,
    options: ClientOptions,
  ) {
    this.cache = new Cache(options.cacheBytes ?? 32 << 20);
    this.#socket = socket;
    this.isUnhealthy = welcome.isUnhealthySessionServer;
    this.#pingTimeoutMs = options.pingTimeoutMs ?? 2000;
    this.#clusterTime = welcome.time || 1n; // an attempt time is positive
    socket.onerror = socket.onclose = () => this.close();
    socket.onmessage = (event) => this.#receive(event.data);
  }

  /** Returns an estimate of the cluster time, in microseconds. */
  getClusterTime(): bigint {
    return this.#clusterTime + BigInt(Math.round((performance.now() - this.#receivedAtMs) * 1000));
  }

  /** Sends request once, and updates cache with the response. It rejects with connectionLostSignal if the connection ends first. */
  call(request: wire.Request, cache = this.cache): Promise<wire.Response> {
    if (this.isClosed) return Promise.reject(connectionLostSignal);
    request.id = ++this.#lastId;
    const { highest } = this.clientTime;
    const isOrderedWatch = request.operation.case === "watch" && (request.operation.value.query ?? request.operation.value.held) !== undefined;
    if ((isOrderedWatch || orderedOperations.has(request.operation.case)) && request.clientTime < highest) request.clientTime = highest;
    const encoded = toBinary(wire.RequestSchema, request);
    if (encoded.length > maxRequestBytes) {
      const message = `the request has ${encoded.length} bytes of keys and values; the limit is ${maxRequestBytes}`;
      return Promise.resolve(create(wire.ResponseSchema, { failure: { code: wire.Code.TOO_LARGE, message } }));
    }
    this.#encodedRequests.push(encoded);
    this.#scheduleFlush();
    this.#startBusyTimer();
    return new Promise((resolve, reject) => this.#pendingCalls.set(request.id, { request, cache, resolve, reject }));
  }

  /** Adds to the batch that is sent once the current task's promises have run. */
  post(edit: (batch: wire.RequestBatch) => void): void {
    edit((this.#outgoing ??= create(wire.RequestBatchSchema)));
    this.#scheduleFlush();
  }

  #scheduleFlush(): void {
    if (this.#isFlushScheduled) return;
    this.#isFlushScheduled = true;
    (this.#pendingCalls.size < minDelayedCalls ? queueMicrotask : runAfterReadyEvents)(() => this.#flush());
  }

  /** Sends acknowledgement with the next batch, or after a short delay. */
  acknowledge(acknowledgement: wire.Acknowledge): void {
    if (!this.#outgoing) setTimeout(() => this.#flush(), acknowledgementDelayMs);
    (this.#outgoing ??= create(wire.RequestBatchSchema)).acknowledgements.push(acknowledgement);
  }

  /** True while a ping is unanswered. */
  get isPinged(): boolean {
    return this.#ping !== undefined;
  }

  /** True unless a call other than a watcher's opening or report is pending. */
  get servesOnlyWatches(): boolean {
    for (const { request } of this.#pendingCalls.values()) if (request.operation.case !== "watch") return false;
    return true;
  }

  /** Asks the server for a batch, unless a ping is unanswered. */
  sendPing(): void {
    if (this.#ping) return;
    this.#ping = { sentAtMs: performance.now(), bufferedBytes: this.#socket.bufferedAmount };
    this.post((batch) => (batch.ping = true));
  }

  /** Closes the connection once its calls have been answered. */
  retire(): void {
    this.#isRetired = true;
  }

  close(): void {
    if (this.isClosed) return;
    this.#flush();
    this.isClosed = true;
    clearInterval(this.#livenessTimer);
    clearTimeout(this.#busyTimer);
    destroySocket(this.#socket);
    for (const call of this.#pendingCalls.values()) call.reject(connectionLostSignal);
    this.#pendingCalls.clear();
    for (const listener of this.closeListeners) listener();
  }

  #flush(): void {
    const batch = this.#outgoing;
    this.#outgoing = undefined;
    this.#isFlushScheduled = false;
    const requests = this.#encodedRequests.splice(0);
    if ((!batch && requests.length === 0) || this.#socket.readyState !== this.#socket.OPEN) return;
    for (const frame of encodeFrames(requests, batch)) this.#socket.send(frame);
  }

  #receive(data: ArrayBuffer | string): void {
    if (this.isClosed) return;
    this.#ping = undefined; // its answer may wait behind a long download
    if (this.#chunks.startedAtMs !== undefined) this.downloads?.addPeriod(this.#chunks.startedAtMs);
    let batch: wire.ResponseBatch;
    try {
      const message = this.#chunks.add(data);
      if (!message) return;
      batch = fromBinary(wire.ResponseBatchSchema, message);
    } catch {
      return this.close();
    }
    this.#clusterTime = batch.time || this.getClusterTime();
    this.#receivedAtMs = performance.now();
    this.isUnhealthy = batch.isUnhealthySessionServer;
    for (const { highestCommitTime } of [...batch.responses, ...batch.watchFrames]) {
      if (highestCommitTime > this.clientTime.highest) this.clientTime.highest = highestCommitTime;
    }
    for (const response of batch.responses) {
      const call = this.#pendingCalls.get(response.id);
      if (!call) continue;
      this.#pendingCalls.delete(response.id);
      if (response.retainsChanges || response.highestCommitTime !== 0n) this.retainsChanges = response.retainsChanges;
      if (call.cache === this.cache) this.cache.applyResponse(call.request, response);
      else call.cache.dropChangedCopies(call.request, response);
      call.resolve(response);
    }
    batch.invalidatedHashes.forEach((hash, index) => this.cache.invalidate(hash, batch.invalidatedVersions[index] ?? 0n));
    for (const id of batch.wokenWaits) {
      this.waits.get(id)?.();
      this.waits.delete(id);
    }
    for (const listener of this.batchListeners) listener(batch);
  }

  #startBusyTimer(): void {
    this.#busyTimer ??= setTimeout(() => {
      this.#busyTimer = undefined;
      if (this.#pendingCalls.size === 0) return;
      this.#startBusyTimer();
      if (this.#ping) this.onLate?.(performance.now() - this.#ping.sentAtMs);
      else if (performance.now() - this.#receivedAtMs >= busyPingMs) this.sendPing();
    }, busyPingMs);
  }

  #checkLiveness(): void {
    const nowMs = performance.now();
    const bufferedBytes = this.#socket.bufferedAmount;
    if (this.#isRetired && this.#pendingCalls.size === 0) return this.close();
    if (!this.#ping) {
      if (nowMs - this.#receivedAtMs >= idlePingMs) this.sendPing();
    } else if (bufferedBytes < this.#ping.bufferedBytes) {
      this.#ping = { sentAtMs: nowMs, bufferedBytes }; // the ping waits behind an upload that makes progress
    } else if (nowMs - this.#ping.sentAtMs > this.#pingTimeoutMs) {
      const ping = this.#ping;
      setTimeout(() => this.#ping === ping && this.close()); // if the application has blocked the event loop, the answer may be unread
    }
  }
}

function decodeWelcome(data: ArrayBuffer): wire.Welcome {
  const welcome = fromBinary(wire.WelcomeSchema, new Uint8Array(data));
  if (welcome.failure) throw convertFailure(welcome.failure);
  if (welcome.clusterId === 0n) throw new QGraphError("unavailable", "the server belongs to no cluster yet");
  if (!welcome.hasAdvisoryLocks) throw new QGraphError("unavailable", "the server runs at cluster version 1; first upgrade every server to release b69ded6");
  if (welcome.isRestoring) throw new QGraphError("unavailable", welcome.refusal || "the cluster has an unfinished restore");
  return welcome;
}
