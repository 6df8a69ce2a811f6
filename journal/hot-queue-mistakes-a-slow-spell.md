# A hot object's queue mistakes a slow spell for an overload (open)

**Found by** `TestWorkersThatWaitHalfTheirTimeoutAreNotRefused`, after an unrelated change of the schedule. 200 workers update pairs of four objects, with a p99 of 600 ms and a timeout of 1 s.
One simulated round of 10 s in 60 had about 100 refusals. With 230 workers, a round had 81 on average (16 seeds).

## Causes and fixes

The first guess was that a window of a few hundred milliseconds underestimates the rate. Traces showed five causes.

1. **The queues were not served by age.** A lock that held one key passed all requests that waited for its second one, so each queue got the same share of the turns, whatever its length.
   One waited 700 ms while its neighbours waited 130. Such a lock now passes only requests that are older by up to 200 ms.
2. **A redirected request lost its age.** It has little time left, and admission counted it as the last in the queue, which started a cut. Its session's waiting lock also kept the age of a younger request.
   The wait list is now in the order of age, and an older request restarts the lock.
3. **A queue can grow while no wait does,** when requests come to prefer its key. An early cut now also requires that the delay grows.
4. **A lock could be granted after its release,** and then stop all writers for 250 ms. The leader queued a request only after it had read the objects from its storage, so a release during that read found nothing.
   It now queues first. The front end also releases a grant that follows the end of its lock, as after a change of leader.
5. **A lock that waited for automatic moves kept its keys,** which the batch that the moves waited for could need. It now releases them. This one is from reading the code; it changed no measurement.

With 230 workers a round now has 3 refusals on average, in 2 of 48 seeds. In both, waits really came close to the timeout: a batch of the long queue waits for a younger one on its second key.

## What failed

Mean refusals per round, with 230 workers:

| | refusals |
|---|--:|
| Only the better of the rates over the oldest wait and over a whole timeout | 63 |
| Only fix 3 | 81 |
| Fixes 2 and 3 | 33 |
| Fixes 1, 2 and 4, with 100 ms | 16 |
| ... and a rate that counts only the queue's own turns, instead of fix 3 | 0.6 |
| Batches that skip members with another second key, before fix 4 | 1.6, but a longer tail |

The own turns' rate refused a lasting overload of pairs too late, in 11 of 12 seeds. So did a limit of 100 ms in fix 1, in 5 of 12. Exempting old requests from the cut, instead of fix 2, exempted all calls that had waited in their worker.

## Cost

In an overload of pairs of eight objects, the order of age lowers the commits by 6% with a limit of 100 ms, and by 2% with 250 ms (four seeds).

## Test

`TestOverlappingQueuesAreServedInTheOrderOfAge` and `TestLockThatIsReleasedDuringItsLoadIsNotGranted`. `TestWorkersThatWaitTwoThirdsOfTheirTimeoutAreNotRefused` is still expected to fail: about one round in 25 has refusals, instead of one in six.
Fixes 3 and 5, and the front end's release in 4, have no test of their own.
