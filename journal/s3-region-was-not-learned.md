# The bucket's region was not learned from a refusal

**Found by** a model-run test against a mock of S3.

**Showed as** an immediate failure of backup and restore, for a URL without a region and a policy without `s3:GetBucketLocation`.

**Cause.** The client library notes the region that a refusal names, and repeats the request in its retry loop. We had limited that loop to
one attempt, and took the refusal as final.

**Fix.** Such a request is sent once more. Allowing the library two attempts would have doubled every other retry too.

**Cost.** One more request for each denial that names a region.

**Test.** `TestRegionIsLearnedFromARefusal`.
