// Runs in the browser. It watches one key in each way that a page can.
import { Client, type Frame } from "@dalmoor-freight/qgraph";

declare global {
  /** For each kind of watch, the values that it has received and anything else that happened to it. */
  var events: Record<string, string[]>;
  function issueShortToken(): Promise<string>;
  function startWatches(url: string, key: string, token: string): Promise<void>;
}

globalThis.events = { client: [], eventSource: [], jsonLines: [], webSocket: [] };

const recordMessage = (kind: string, text: string) => events[kind]!.push(JSON.parse(text).objects?.[0].value ?? text);

async function watchWithClient(url: string, key: string): Promise<void> {
  const record = (event: string) => events.client!.push(event);
  const onConnectionChange = (sessionServer: string | undefined) => sessionServer || record("disconnected");
  const client = await Client.connect({ urls: [url], discoverServers: false, token: () => issueShortToken(), onConnectionChange });
  const watcher = client.watch({ keys: [key] });
  let isPolled = false;
  for await (const frame of watcher as AsyncIterable<Frame>) {
    record(frame.objects[0]!.text());
    if (!isPolled) setInterval(() => watcher.isCurrent || record("not current"), 100);
    isPolled = true;
  }
}

async function watchWithFetch(url: string, key: string, token: string): Promise<void> {
  const headers = { Authorization: `Bearer ${token}`, traceparent: "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01" };
  const response = await fetch(`${url}/v1/watch`, { method: "POST", headers, body: JSON.stringify({ keys: [key] }) });
  const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = "", chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const lines = (rest + chunk.value).split("\n");
    rest = lines.pop()!;
    for (const line of lines) recordMessage("jsonLines", line);
  }
  events.jsonLines!.push("ended");
}

globalThis.startWatches = async (url, key, token) => {
  const source = new EventSource(`${url}/v1/watch?${new URLSearchParams({ keys: key, token })}`);
  source.onmessage = (event) => recordMessage("eventSource", event.data);
  source.onerror = () => events.eventSource!.push("error");

  const socket = new WebSocket(`${url.replace("http", "ws")}/v1/watch`);
  socket.onopen = () => socket.send(JSON.stringify({ keys: [key], token }));
  socket.onmessage = (event) => recordMessage("webSocket", event.data);
  socket.onclose = () => events.webSocket!.push("closed");

  watchWithClient(url, key).catch((error) => events.client!.push(String(error)));
  watchWithFetch(url, key, token).catch((error) => events.jsonLines!.push(String(error)));
};
