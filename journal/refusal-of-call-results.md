# A refusal of large results was repeated for other transactions

**Found by** CI, in which `TestRecentResultsAreBounded` once got "shard 0 is overloaded" instead of the refusal that names the results.

**Cause,** inferred from the code, since only one line has that message. While syncs take 50 ms or more, a coordinator repeats a leader's overload refusal
for every attempt on that shard and another. It did so for the refusal of large results too, although the leader still accepted everything else.
So one function's results could fail unrelated transactions, and the test failed if a repeated refusal overtook the original.

**Fix.** That refusal is marked, and not repeated. The test is unchanged.

**Test.** `TestRefusalOfCallResultsIsNotRepeatedForOtherAttempts` in `internal/protocol/coordinator`.
