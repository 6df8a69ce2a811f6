# Removing an authority ended none of its connections

**Found by** a model-run review. After an authority or a token key left `ca.pem`, its open connections kept their rights, and a server went on trusting it when it dialled, until a restart.

**Cause.** The periodic check of a connection knew only the credential's name and expiry.

**Fix.** A principal has the public keys of its chains' roots, or the key that verified its token, and is valid while the file has one of them. Comparing keys, not certificates, lets a root be reissued.
The check of a dialled server and of open links uses the same rule.

**Cost.** Links between servers that the old authority authenticated are dialled again when it is removed, which can cause elections. Each check has one more map lookup.

**Test.** `TestRemovedAuthorityEndsItsConnections`.
