# Index requests state a version, which is checked by name

**Problem.** A delayed HTTP request could [undo a later one](delayed-index-requests.md), and the single counter let [other indexes starve a creation](creation-starved-by-unrelated-calls.md).

**Decision.** The registry keeps its counter, and records the count of the last request about each of 1,024 names. A request is outdated only if its own name has a later count. A rise of the counter without
a name, by a restore or a server of cluster version 2, outdates all requests. HTTP and gRPC pass the counter as `expectedVersion`. The promise to clients narrows from "any later call" to "a later call about that name".

| option | why not |
|---|---|
| `If-Match` | gRPC would need metadata for it, and the API's other versions are in the body. |
| A version per index | A name that does not exist needs one too. |
| The metadata's single version | It would starve in the same way, and the registry is written at every round of a build. |
| A drop without a version applies to a name's first index | `drop` (delayed), `create` has the same bytes and order of arrival as `create`, `drop`. |

So a drop needs a version, which breaks HTTP programs of b69ded6. A creation can only undo a drop, so it needs one only for a name that has been dropped.

**Wrong guesses.** A refused creation without a version first counted as a request, so it outdated the version that its caller had just been given. And an outdated creation of an existing index
succeeds without a write, which fences earlier calls only if its version was fetched after them. With a caller's own version it is therefore sent again, as one without.

**Tests.** `TestDelayedHTTPRequestUndoesNoLaterCallAboutAnIndex`, `TestRequestIsFencedByItsOwnNameAndByUnknownOnes` and `TestDeclarationsOfAnotherIndexDoNotStarveACreation`.
