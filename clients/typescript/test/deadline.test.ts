import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Deadline } from "../dist/deadline.js";

test("a deadline ends a promise that never settles at its timeout, or at its signal", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const controller = new AbortController();
  const codes: string[] = [];
  for (const deadline of [new Deadline(50), new Deadline(Infinity, controller.signal)]) {
    deadline.race(new Promise(() => {})).catch((error: { code: string }) => codes.push(error.code));
  }
  for (const [step, expected] of [
    [() => context.mock.timers.tick(49), []],
    [() => context.mock.timers.tick(1), ["timeout"]],
    [() => controller.abort(), ["timeout", "aborted"]],
  ] as const) {
    step();
    await setImmediate();
    assert.deepEqual(codes, expected);
  }
});
