# Size limits counted objects that the client may not read

**Found by** a model-run test of the connectors; the referents by the review that followed. The release 65449ab has all three.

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

## Referents

**Showed as** different referents for one read, depending on the size of a forbidden object (in the simulator).

**Cause.** A leader adds referents up to a limit of bytes, without knowing the client's rights. The front end removed the forbidden
ones. So a readable referent after a forbidden one was returned exactly if both fitted.

**Fix.** A leader's response loses all its referents if a selected reference leads to a forbidden key. That depends only on readable
objects. Two tests had expected the readable referents in that case; they now expect none, and still check a read that reaches no forbidden key.

**Cost.** Such a client needs a request for the readable referents. A client selects only references that it usually follows. Not timed.

## Tests

`TestLimitsOfALiveQueryRevealNoForbiddenObject` and `TestHiddenObjectsTakeNoMemoryOfALiveQuery` in `internal/protocol/watch`, and
`TestReferentsDoNotDependOnAForbiddenObject` in the simulator.
