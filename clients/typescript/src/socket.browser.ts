import type { TlsOptions } from "./options.js";

/** Opens a WebSocket. A browser uses its own certificate stores. */
export function openSocket(url: string, _tls: TlsOptions | undefined, _ip: string | undefined): WebSocket {
  return new WebSocket(url);
}

/** Returns no IP address, because a browser chooses among them itself. */
export async function resolveHost(_host: string): Promise<string[]> {
  return [];
}

export function destroySocket(socket: WebSocket): void {
  socket.close();
}
