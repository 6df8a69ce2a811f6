const pool = new BigUint64Array(256);
let remainingCount = 0;

/** Returns 64 random bits. They are drawn in bulk, because a call of the generator costs microseconds. */
export function drawRandom(): bigint {
  if (remainingCount === 0) remainingCount = crypto.getRandomValues(pool).length;
  return pool[--remainingCount]!;
}
