import type { TlsOptions } from "./options.js";

/** Opens a WebSocket. A browser uses its own certificate stores. */
export function openSocket(url: string, _tls: TlsOptions | undefined): WebSocket {
  return new WebSocket(url);
}

export function destroySocket(socket: WebSocket): void {
  socket.close();
}
