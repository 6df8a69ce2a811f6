import dns from "node:dns";
import { isIP, type LookupFunction } from "node:net";
import NodeWebSocket from "ws";
import type { TlsOptions } from "./options.js";

/** Returns 0, because Node.js dials at once however many sockets have failed. */
export function getThrottleDelayMs(): number {
  return 0;
}

/** Opens a WebSocket with the package ws, because Node.js 20 has none of its own. ip replaces the name lookup. */
export function openSocket(url: string, tls: TlsOptions | undefined, ip: string | undefined): WebSocket {
  const options = { ca: tls?.ca, cert: tls?.certificate, key: tls?.certificate, perMessageDeflate: false };
  const lookup = ip === undefined ? undefined : createFixedLookup(ip);
  return new NodeWebSocket(url, { ...options, lookup }) as unknown as WebSocket;
}

/** Returns false, because the TLS handshake of Node.js does not depend on an earlier request. */
export async function prepareTls(_url: string, _timeoutMs: number): Promise<boolean> {
  return false;
}

function createFixedLookup(address: string): LookupFunction {
  const family = isIP(address);
  return (_host, options, callback) => setImmediate(() => callback(null, options.all ? [{ address, family }] : address, family));
}

/** Returns the IP addresses of a URL's host name, or none if host is an IP address. */
export function resolveHost(host: string): Promise<string[]> {
  return new Promise((resolve, reject) => {
    if (isIP(host) || host.startsWith("[")) return resolve([]);
    dns.lookup(host, { all: true }, (error, records) => (error ? reject(error) : resolve(records.map(({ address }) => address))));
  });
}

/** Skips the closing handshake, which would keep the process alive while a dead server is silent. */
export function destroySocket(socket: WebSocket): void {
  (socket as unknown as NodeWebSocket).terminate();
}
