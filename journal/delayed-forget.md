# A delayed copy of `cluster forget` removed a later server of its name

- **Found by** a reading of the code, and then shown on real processes.
- **Symptom.** One copy of `forget s3` was delayed, and the command succeeded through another server. A new server joined as s3. While that was down, the first copy arrived and forgot it for good. No data was lost.
- **Cause.** The request had only the name, which a forgotten server gives up.
- **Fix.** The command also sends the ID that the name has in its layout. A server refuses the request if the name has another ID.
- **Cost.** One field in the request. A command that got an outdated layout is refused, and must be repeated.
- **Limits.** Commands and servers of release 141b739 lack the check, and so does a command whose layout lacks the name. A request with an unknown outcome can still forget the server that it was meant for.
  That undoes no command, since none withdraws a `forget`, and all its checks run when it arrives.
- **Test.** `TestDelayedForgetKeepsALaterServerOfItsName`.
