# Three admitted limits, and why they stay

A model-run review listed these among the losses and security limits.

| limit | why |
|---|---|
| During the upgrade from b69ded6, one of its servers drops a commit's annotation. | That binary cannot be changed. A client could refuse annotated commits until the upgrade ends, but that fails writes to protect a label, in a cluster that has never stored one. Upgrade the servers before applications annotate. From 65449ab on, none is dropped. |
| While the metadata's shard has no quorum, `certs revoke` and changes of roles fail. | They fail with an error, and a `revoked:` line in `ca.pem` still works. Accepting them without that shard [was tried](metadata-as-system-objects.md): a revocation then had no order relative to its undoing. It is no bug: the manual says that these commands need that shard, and promises only that earlier revocations still apply. `TestAuthorizationNeedsNoShardAndAFailedRevokeHasNoEffect` checks that, and the error. |
| A sustained flood of connections can delay new ones. | Before its handshake, a server cannot tell a client from the flood, and its descriptors are finite. [Authenticated connections are never evicted](file-descriptors.md). Only a filter in front of the server can do more. |
