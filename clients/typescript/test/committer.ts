// Commits numbered entries for test/standby: one per line of input, each until it succeeds. The arguments are the servers' URLs.
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "@dalmoor-freight/qgraph";

const client = await Client.connect({ urls: process.argv.slice(2) });
for await (const key of createInterface({ input: process.stdin })) {
  for (;;) {
    try {
      await client.update(
        async (tx) => {
          const previous = await tx.get("last/typescript"); // from the cache, which must not outlast its cluster
          tx.put("last/typescript", key);
          tx.put(key, previous.value);
          tx.add("tally", "typescript", 1);
        },
        { idempotencyKey: key, timeoutMs: 5000 },
      );
      break;
    } catch {
      await sleep(20);
    }
  }
  console.log(key);
}
client.close();
