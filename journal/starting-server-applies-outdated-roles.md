# A starting server applied outdated roles

- **Found by** an independent test of the clients.
- **Symptom.** For some milliseconds after a restart, a server committed writes for a user whose role had been deleted while it was down. A server with a new disk refused valid users
  as "permission denied", which ended their watches and consumers for good.
- **Cause.** Roles came from the server's own layout, which was old or absent.
- **Fix.** With an identity provider, the catch-up of revocations also fetches the peers' layouts. Until it has ended, the provider's users get "unavailable".
- **Cost.** One more request per peer at a start.
- **Test.** `TestStartingServerAppliesNoOutdatedRoles`.
- **Not covered.** [A server that starts before its peers](first-server-applied-outdated-rights.md).
