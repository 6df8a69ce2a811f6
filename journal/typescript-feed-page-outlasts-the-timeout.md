# A slow page stopped TypeScript's `follow`

- **Found by** an independent test of the clients.
- **Symptom.** At 5 Mbit/s, `follow` never delivered a transaction of 15 MB, and reported no error.
- **Cause.** Each poll of `follow` and `consume` had a timeout of 20 s, download included, and was then repeated.
- **Fix.** These polls have no timeout. Pings detect a silent connection.
- **Test.** "follow waits for a page that outlasts the client's timeout".
