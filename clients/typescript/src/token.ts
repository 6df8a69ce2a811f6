import { create } from "@bufbuild/protobuf";
import type { Connection } from "./connection.js";
import * as wire from "./wire.js";

const minRenewalDelayMs = 250;
/** setTimeout overflows above 24 days. */
const maxRenewalDelayMs = 24 * 3600_000;

/**
 * Keeps connection open beyond the expiry of its token. It asks for a token whenever half of the remaining lifetime
 * has passed. If no renewal succeeds, the server closes the connection, and the client connects again.
 */
export function startTokenRenewal(connection: Connection, getToken: () => string | Promise<string>): void {
  if (connection.welcome.credentialLifetimeMs === 0n) return;
  let expiresAtMs = performance.now() + Number(connection.welcome.credentialLifetimeMs);
  let timer: ReturnType<typeof setTimeout> | undefined;
  const renewToken = async () => {
    const response = await connection.call(create(wire.RequestSchema, { operation: { case: "renewToken", value: await getToken() } }));
    if (!response.failure) expiresAtMs = performance.now() + Number(response.credentialLifetimeMs);
  };
  const scheduleRenewal = () => {
    const delayMs = Math.min(Math.max((expiresAtMs - performance.now()) / 2, minRenewalDelayMs), maxRenewalDelayMs);
    if (!connection.isClosed) timer = setTimeout(() => renewToken().then(scheduleRenewal, scheduleRenewal), delayMs);
  };
  connection.closeListeners.add(() => clearTimeout(timer));
  scheduleRenewal();
}
