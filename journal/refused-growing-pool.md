# A growing pool of workers is refused

**Open.** Found by a review of this journal ([overload](overload.md#admission-in-the-client)).

**How it shows.** In the model of the client's admission, with a capacity of 4,000 transactions a second, a closed loop grows to 8,000 workers in 2 s.
It gets about 47,000 `ErrOverloaded`, retries included. The same number of workers gets none if they start at once.

**Cause.** Each new worker is an arrival without a completion. After 0.7 s of that, with over 256 transactions and 0.7 s of work in the queue,
`admission.shouldRefuse` takes it for an open loop. The refusals end when the retries double the arrivals.

**No fix was tried.** Until it refuses something, the client cannot tell the two kinds of load apart.

**Test.** `TestGrowingWorkerPoolIsNotRefused`, expected to fail.
