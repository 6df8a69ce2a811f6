# A faulty identity provider made servers refuse valid tokens

**Found by** an independent test of the new features, with a mock provider.

**Showed as** status 401 for every user after the provider had answered with status 200 and no keys, and for a new key's tokens while the provider hung. A client does not retry a 401.

**Cause.** The library replaces its keys with any response that is JSON, and reports a failed refresh as "key not found".

**Fix.** A response without a supported key is a failed refresh, and a token whose refresh has failed gets "unavailable".

**Cost.** A provider cannot withdraw its only key without publishing another. `qgraph certs revoke` and roles still apply.

**Test.** `TestFaultyProviderCausesNoRefusal` in `internal/net/auth`.
