import NodeWebSocket from "ws";
import type { TlsOptions } from "./options.js";

/** Opens a WebSocket with the package ws, because Node.js 20 has none of its own. */
export function openSocket(url: string, tls: TlsOptions | undefined): WebSocket {
  const options = { ca: tls?.ca, cert: tls?.certificate, key: tls?.certificate, perMessageDeflate: false };
  return new NodeWebSocket(url, options) as unknown as WebSocket;
}

/** Skips the closing handshake, which would keep the process alive while a dead server is silent. */
export function destroySocket(socket: WebSocket): void {
  (socket as unknown as NodeWebSocket).terminate();
}
