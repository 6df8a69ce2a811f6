import type { TlsOptions } from "./options.js";

// Chromium delays a new WebSocket by up to 5 s (RFC 6455, 7.2.3). The delay doubles with each socket of the last
// 4 minutes that has not opened: it is at most 20 ms after 8 of them, and reaches its maximum after 16.
const maxThrottleDelayMs = 5000;
const throttleWindowMs = 240_000;
const throttleSocketCount = 8;
const maxThrottleSocketCount = 16;

/** The sockets that are pending or have failed to open, oldest first. */
const unopenedSockets = new Set<{ createdAtMs: number }>();

/** Returns how long the browser may delay the next socket before it dials. */
export function getThrottleDelayMs(): number {
  for (const entry of unopenedSockets) {
    if (performance.now() - entry.createdAtMs < throttleWindowMs) break;
    unopenedSockets.delete(entry);
  }
  if (unopenedSockets.size < throttleSocketCount) return 0;
  return Math.ceil(maxThrottleDelayMs / 2 ** Math.max(maxThrottleSocketCount - unopenedSockets.size, 0));
}

/** Opens a WebSocket. A browser uses its own certificate stores. */
export function openSocket(url: string, _tls: TlsOptions | undefined, _ip: string | undefined): WebSocket {
  const socket = new WebSocket(url);
  const entry = { createdAtMs: performance.now() };
  unopenedSockets.add(entry);
  socket.addEventListener("open", () => unopenedSockets.delete(entry));
  return socket;
}

/**
 * Sends an HTTPS request to the server at url, and reports whether a failed socket is worth a retry. A server in TLS mode requests
 * an optional client certificate, and Chromium cancels such a WebSocket until an HTTPS request has cached the choice of certificate.
 */
export async function prepareTls(url: string, timeoutMs: number): Promise<boolean> {
  if (!url.startsWith("https:")) return false;
  const signal = AbortSignal.timeout(Math.ceil(timeoutMs));
  return fetch(`${url}/livez`, { cache: "no-store", signal }).then(() => true, () => false);
}

/** Returns no IP address, because a browser chooses among them itself. */
export async function resolveHost(_host: string): Promise<string[]> {
  return [];
}

export function destroySocket(socket: WebSocket): void {
  socket.close();
}
