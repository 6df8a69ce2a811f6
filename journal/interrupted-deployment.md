# An interrupted deployment replaced a later one

- **Found by** an independent test of the clients, on real processes.
- **Symptom.** `function deploy` was interrupted while the servers compiled its module. The operator deployed the earlier source again, which succeeded. Seconds later the interrupted version ran, for good.
- **Cause.** A server completes a request whose client has gone, and chose its place in the order of changes only after the compilation. A delayed copy of a deployment or removal had the same effect.
- **Fix.** The command first reserves a sequence at a majority of the servers, and every copy of its request carries that. Catalogs are merged by sequence, and a server refuses a request whose function has changed since.
- **Rejected.** Ending the request with its connection does not stop a paused server. Choosing the version before the compilation gives both requests the same one. Reserving the version itself would leave gaps after refused modules.
- **Cost.** Two more exchanges of catalogs, which take 4 s if a server is silent. Of two concurrent commands for one function, the earlier may now fail.
- **Limits.** An interrupted command can still take effect on functions that no later one has changed. A restore reserves no sequence.
- **Tests.** `TestAbandonedChangeReplacesNoLaterOne`, `TestLaterChangePrevailsOverOneThatAnIsolatedServerHasStored`.
