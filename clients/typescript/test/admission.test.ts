import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { create } from "@bufbuild/protobuf";
import { Admission, type Slot } from "../dist/admission.js";
import { Deadline } from "../dist/deadline.js";
import { checkMaxQueueDelay, chooseMaxQueueDelayMs } from "../dist/queuedelay.js";
import { type Response, ResponseSchema } from "../dist/wire.js";

const deadline = new Deadline(Infinity);

async function createFullAdmission(isSaturated: boolean) {
  const admission = new Admission(false);
  admission.obeyLimit(create(ResponseSchema, { transactionLimit: 1, isSaturated }), 0);
  return { admission, slot: await admission.admit(deadline, undefined) };
}

test("a waiter expires at its maximum queue delay, and later ones are refused at once unless they accept a longer one", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const { admission, slot } = await createFullAdmission(true);
  const expiring = admission.admit(deadline, 10);
  const worker = admission.admit(deadline, Infinity);
  nowMs = 10;
  await assert.rejects(expiring, { code: "overloaded" });
  await assert.rejects(admission.admit(deadline, 10), { code: "overloaded" }); // the clock stands still
  const secondWorker = admission.admit(deadline, Infinity);
  slot.finish();
  (await worker).finish();
  (await secondWorker).finish();
});

test("a waiter starts at its maximum queue delay if the servers are not saturated", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const { admission } = await createFullAdmission(false);
  const waiting = admission.admit(deadline, 10);
  nowMs = 10;
  assert.equal((await waiting).admission, admission);
});

test("the maximum queue delay of a request is a third of the timeout by default, and at most three quarters", () => {
  assert.deepEqual([undefined, 100, Infinity].map((requestedMs) => chooseMaxQueueDelayMs(requestedMs, 3000)), [1000, 100, 2250]);
  for (const invalid of [0, -1, NaN]) assert.throws(() => checkMaxQueueDelay(invalid), { code: "invalid" });
});

test("a worker that retries each refusal at once lets other tasks run", async () => {
  const { admission, slot } = await createFullAdmission(true);
  await assert.rejects(admission.admit(deadline, 1), { code: "overloaded" });
  const waiting = admission.admit(deadline, Infinity);
  let hasTimerFired = false;
  setTimeout(() => (hasTimerFired = true), 0);
  for (let count = 0; count < 100 && !hasTimerFired; count++) await assert.rejects(admission.admit(deadline, 1), { code: "overloaded" });
  assert.ok(hasTimerFired);
  slot.finish();
  (await waiting).finish();
});

test("by default a waiter stays past a third of its timeout, and an arrival that would wait for over half is refused", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const { admission, slot } = await createFullAdmission(true);
  const longDeadline = new Deadline(2400);
  context.after(() => longDeadline.dispose());
  const waiters = Array.from({ length: 4 }, () => admission.admit(longDeadline, undefined));
  nowMs = 900;
  slot.finish();
  await assert.rejects(admission.admit(longDeadline, undefined), { code: "overloaded" });
  for (const waiter of waiters) (await waiter).finish();
});

test("by default an overload that lasts for a second keeps the queue short", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const { admission, slot } = await createFullAdmission(true);
  const waitsMs: number[] = [];
  const transactions: Promise<void>[] = [];
  const slots = [slot];
  async function runTransaction(arrivedAtMs: number) {
    const ownDeadline = new Deadline(3000);
    const admitted = await admission.admit(ownDeadline, undefined).catch(() => undefined);
    ownDeadline.dispose();
    if (admitted) slots.push(admitted), waitsMs.push(nowMs - arrivedAtMs);
  }
  for (; nowMs < 6000 || slots.length > 0; nowMs += 20) {
    admission.obeyLimit(create(ResponseSchema, { transactionLimit: 1, isSaturated: true }), 0);
    if (nowMs < 6000) transactions.push(runTransaction(nowMs), runTransaction(nowMs));
    slots.pop()?.finish();
    await new Promise(setImmediate);
  }
  await Promise.all(transactions);
  assert.ok(waitsMs.at(-1)! <= 250, `the last transaction waited ${waitsMs.at(-1)} ms, expected at most 250`);
});

test("fewer transactions run than a server accepts requests, whatever it grants", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const admission = new Admission(false);
  for (; nowMs < 500; nowMs += 25) admission.obeyLimit(create(ResponseSchema, { transactionLimit: 60_000 }), 0);
  const slots: Slot[] = [];
  const admissions = Array.from({ length: 4096 }, async () => slots.push(await admission.admit(deadline, undefined)));
  await new Promise((resolve) => setImmediate(resolve));
  const runningCount = slots.length;
  for (const slot of slots) slot.finish();
  await Promise.all(admissions);
  assert.ok(runningCount > 2048 && runningCount < 4096, `${runningCount} transactions ran at once`);
});

/** Returns how many of 1,000 transactions start in 4 s without a response, after a saturation and earlierCalls. */
async function countStartsInSilence(context: TestContext, sendsRequests: boolean, earlierCalls: (() => Promise<Response>)[] = []): Promise<number> {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const admission = new Admission(false);
  for (const call of earlierCalls) await admission.measureCall(call()).catch(() => {});
  admission.obeyLimit(create(ResponseSchema, { transactionLimit: 2, isSaturated: true }), 0);
  const wakers: (() => void)[] = [];
  const manualDeadline = { getTimeoutMs: () => 0, sleep: () => new Promise<void>((resolve) => wakers.push(resolve)) } as unknown as Deadline;
  let startCount = 0;
  for (let count = 0; count < 1000; count++) {
    void admission.admit(manualDeadline, undefined).then(() => {
      startCount++;
      if (sendsRequests) void admission.countRequest(new Promise(() => {}));
    });
  }
  for (; nowMs < 4000; nowMs += 100) {
    for (const wake of wakers.splice(0)) wake();
    await new Promise(setImmediate);
  }
  return startCount;
}

test("silence after a saturation does not start the whole backlog", async (context) => {
  const startCount = await countStartsInSilence(context, true);
  assert.ok(startCount >= 64 && startCount <= 4 * 64, `${startCount} transactions started in 4 s, expected 64 per second at most`);
});

test("the stall of a prompt server starts the backlog, unless its connection is lost", async (context) => {
  const serveCall = () => Promise.resolve(create(ResponseSchema));
  assert.equal(await countStartsInSilence(context, true, [serveCall]), 1000);
  assert.ok((await countStartsInSilence(context, true, [serveCall, () => Promise.reject(new Error("lost"))])) <= 4 * 64);
});

test("after a saturation, slots without responses expire early if a later request was served", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const admission = new Admission(false);
  const response = create(ResponseSchema, { transactionLimit: 16, isSaturated: true });
  admission.obeyLimit(response, 0);
  const endlessDeadline = { getTimeoutMs: () => 0, sleep: (_: number, setWake: (wake: () => void) => void) => new Promise<void>(setWake) };
  let startCount = 0;
  for (let count = 0; count < 100; count++) void admission.admit(endlessDeadline as unknown as Deadline, undefined).then(() => startCount++);
  nowMs = 10;
  await admission.measureCall(Promise.resolve(response));
  for (; nowMs < 900; nowMs += 100) {
    admission.obeyLimit(response, 0);
    await new Promise(setImmediate);
  }
  assert.equal(startCount, 32);
});

test("a burst of slow functions starts after a saturation", async (context) => {
  assert.equal(await countStartsInSilence(context, false), 1000);
});

for (const { name, fields, sendsRequests, isExtended } of [
  { name: "a saturated server with slow responses keeps its limit", fields: { isSaturated: true }, sendsRequests: true, isExtended: true },
  { name: "slots expire although an unsaturated server is slow", fields: {}, sendsRequests: true, isExtended: false },
  { name: "slots expire while a shard is lost", fields: { isSaturated: true, failure: {} }, sendsRequests: true, isExtended: false },
  { name: "the slots of slow functions expire", fields: { isSaturated: true }, sendsRequests: false, isExtended: false },
]) {
  test(name, async (context) => {
    const limit = 8;
    let nowMs = 0;
    context.mock.method(performance, "now", () => nowMs);
    const admission = new Admission(false);
    const response = create(ResponseSchema, { transactionLimit: limit, ...fields });
    const earlierCalls = Array.from({ length: 32 }, () => admission.measureCall(Promise.resolve(response)));
    nowMs = 5000;
    await Promise.all(earlierCalls);
    admission.obeyLimit(response, 0);
    const endlessDeadline = { getTimeoutMs: () => 0, sleep: (_: number, setWake: (wake: () => void) => void) => new Promise<void>(setWake) };
    let startCount = 0;
    for (let count = 0; count < 100; count++) {
      void admission.admit(endlessDeadline as unknown as Deadline, undefined).then(() => {
        startCount++;
        if (sendsRequests) void admission.measureCall(new Promise(() => {}));
      });
    }
    for (; nowMs < 9000; nowMs += 100) {
      admission.obeyLimit(response, 0);
      await new Promise(setImmediate);
    }
    assert.equal(startCount, isExtended ? limit : 4 * limit);
  });
}

test("after a saturation with slow responses, the limit doubles once per latency", async (context) => {
  let nowMs = 0;
  context.mock.method(performance, "now", () => nowMs);
  const admission = new Admission(false);
  const response = create(ResponseSchema, { transactionLimit: 8, isSaturated: true });
  const earlierCalls = Array.from({ length: 32 }, () => admission.measureCall(Promise.resolve(response)));
  nowMs = 5000;
  await Promise.all(earlierCalls);
  admission.obeyLimit(response, 0);
  for (; nowMs < 5500; nowMs += 25) admission.obeyLimit(create(ResponseSchema, { transactionLimit: 1000 }), 0);
  const endlessDeadline = { getTimeoutMs: () => 0, sleep: () => new Promise<void>(() => {}) } as unknown as Deadline;
  let startCount = 0;
  for (let count = 0; count < 100; count++) void admission.admit(endlessDeadline, undefined).then(() => startCount++);
  await new Promise(setImmediate);
  assert.equal(startCount, 16);
});
