import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { create } from "@bufbuild/protobuf";
import type { Deadline } from "../dist/deadline.js";
import { DownloadHistory } from "../dist/downloads.js";
import { Outage } from "../dist/outage.js";
import { Requester, RetryBudget } from "../dist/requester.js";
import type { Router } from "../dist/router.js";
import { ResponseSchema } from "../dist/wire.js";

const limitMs = 4000;

function mockClock(context: TestContext) {
  const clock = { nowMs: 0 };
  context.mock.method(performance, "now", () => clock.nowMs);
  return clock;
}

test("a download excuses only its own duration", (context) => {
  const [clock, downloads] = [mockClock(context), new DownloadHistory()];
  const outage = new Outage(limitMs, downloads);
  for (clock.nowMs of [1000, 3000]) downloads.addPeriod(clock.nowMs - 100);
  outage.record(0);
  assert.equal(outage.getLeaderTimeoutMs(), limitMs - 3000 + 200);
});

test("a wait for a leader counts although its request succeeds", (context) => {
  const clock = mockClock(context);
  const router = { outageLimitMs: limitMs, downloads: new DownloadHistory() } as Router;
  const requester = new Requester(router, {} as Deadline, new RetryBudget());
  assert.equal(requester.outage.getLeaderTimeoutMs(), 0);
  clock.nowMs = 2500;
  requester.recordResponse(create(ResponseSchema, { leaderWaitMs: 1500 }), 0);
  assert.deepEqual([requester.outage.getLeaderTimeoutMs(), requester.outage.isOngoing], [limitMs - 1500, false]);
});
