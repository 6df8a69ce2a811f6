# Python raised errors that no state causes

## How it showed

In a model-run test, two reads straddled a commit, and the function computed an empty key from them. `view` raised `invalid_argument`, where Go and TypeScript rerun. Separately, with a range right, the `get` of a key
from a `keys_only` query was denied if its object left the range and returned.

## Cause

Only a denial was validated. And a `keys_only` page has no versions, so its condition held again once the object was back.

## Fix

Every failure of a read that is not transient is validated, and so is a commit's `invalid_argument`. A run with a `keys_only` page that ends in a denial is rerun with those pages' objects, whose versions show any
change. Repeating the denied read was not chosen: the object can leave again. A real denial after such a query costs one more run.

The Java example had the same mistake: it reported a truck as absent that its shipment had left between two reads. It now reads the shipment again together with the trucks.

## Test

The third program of `TestJavaExampleReassignsOnceDespiteConflictsAndLostResponses`, `test_argument_error_from_inconsistent_reads_causes_a_rerun` and `test_object_that_leaves_the_range_and_returns_is_not_denied`.
