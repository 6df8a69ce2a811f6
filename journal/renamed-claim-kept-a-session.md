# After a role's claim was renamed, a user's HTTP calls timed out

**Found by** a model-run test of indexes and rights.

**Showed as** 504 for every call with a valid token, on each server that had served the user before the role changed from `claim(depot)` to
`claim(site)`.

**Cause.** HTTP calls with equal names, groups and rights share a session, which keeps the first token's claims. Those gave no rights under the
new role, so the server asked that session for a retry for ever.

**Fix.** The key of a session also has the ranges of the user's roles as they are written. Equal ranges and equal rights imply that the kept
claims still give those rights. With all claims in the key, every token would have had a session of its own.

**Cost.** A change of a role's ranges opens new sessions for its users.

**Test.** `TestRangeRights/claims`.
