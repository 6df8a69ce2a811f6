# Size limits counted objects that the client may not read

**Found by** a model-run test of the connectors; the referents by the review that followed. The release 65449ab has all three. The former members were found later.

## The limits of a live traversal

**Showed as** "the live query's objects have 17001531 bytes" for a token that may read only its own prefix. The total included
forbidden members, so differences gave an object's existence, its exact size and its references.

**Cause.** Watchers with different prefixes share a live query, which follows every reference. Rights were checked only on a result.

**Fix.** Before a query's failure goes to a watcher, its selected members are checked. With a forbidden one, the watcher gets the denial
that a result would have caused. Removing the number is not enough, because the threshold is an oracle too. Stopping the walk at
forbidden keys would need one query per set of prefixes, so users with a prefix of their own would share nothing.

**Cost.** One pass over the members, only after a failure. The members may then be from different times, so an overloaded query
that has briefly selected a forbidden key ends with a denial.

## Hidden objects

**Showed as** `ErrTooLarge` for a live traversal with one member of 20 bytes and 51 hidden roots of 1 MB, until one was deleted.

**Cause and fix.** The query kept and charged the body of an object outside the client's ranges. It now keeps an absent item.

**Cost.** After a change of leader, a hidden object's page has its content again, because the query has no version of it.

## Former members

**Found by** a model's reading of the first fix, and then shown in a test.

**Showed as** `ErrTooLarge` for a query with 512 KiB of members under a limit of 1 MiB, exactly if a former member was large
(768 KiB, but not 8 bytes). A client that had joined after that member left, and may not read it, got the error too.

**Cause.** A former member's copy stays for 2 s, so that its return needs no page. It counted towards the limit, but only
members are checked against a watcher's rights.

| option | verdict |
|---|---|
| Check the former members' rights too | The denial would be the same oracle, and name a key that no readable object refers to. Not built. |
| Close their sources before failing | The check runs inside a loop over the subscribers that this would edit. Not built. |
| Drop their bodies before failing | Chosen. Such a source is like a new one, and loads a page if it returns. |

**Cost.** One pass over the sources, only where the query used to fail. Not timed.

**Stays.** A former member still counts with 640 bytes and its key, whatever its size. The server's limit is shared by all
queries, so `ErrOverloaded` depends on those of other clients anyway.

A model-run test of the first fix had recovered a forbidden object's exact size this way, on real servers. Its script passes now.

## The items of a denied traversal

**Found by** that test too. A traversal that reached a forbidden key returned the items that had arrived so far, which depends on whether the root's shard holds the forbidden object. That revealed its existence and its group.
A function showed the same through its read limit, once its traversals were checked.

**Fix.** Such a response has only its first item. **Cost.** A client with range rights reads the other levels itself, with a round trip for each. In three alternating runs with 1 ms of latency on a busy machine, 30 levels before a range's object took 114 to 265 ms instead of 18 to 100,
and a tree of 1,366 objects 85 to 93 instead of 58 to 63. Traversals under one kind of right were no slower.

## Referents

**Showed as** different referents for one read, depending on the size of a forbidden object (in the simulator).

**Cause.** A leader adds referents up to a limit of bytes, without knowing the client's rights. The front end removed the forbidden
ones. So a readable referent after a forbidden one was returned exactly if both fitted.

**Fix.** A leader's response loses all its referents if a selected reference leads to a forbidden key. That depends only on readable
objects. Two tests had expected the readable referents in that case; they now expect none, and still check a read that reaches no forbidden key.

**Cost.** Such a client needs a request for the readable referents. A client selects only references that it usually follows. Not timed.

## Tests

`TestLimitsOfALiveQueryRevealNoForbiddenObject`, `TestHiddenObjectsTakeNoMemoryOfALiveQuery` and
`TestFormerMemberDoesNotCountTowardsTheMemoryLimit` in `internal/protocol/watch`, and
`TestReferentsDoNotDependOnAForbiddenObject` and `TestTraversalDoesNotRevealTheShardOfAForbiddenObject` in the simulator.
