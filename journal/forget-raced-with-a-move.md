# `forget` raced with a move, and left a shard without a quorum

- **Found by** the simulator's seeds 1049541 and 1072404, in the [last check](last-check.md#seeds). The first also fails on 8a7e5475. It was not shown on real servers.
- **Symptom.** With F=1, two servers were forgotten within a second. A shard then had both as voters, so it could never elect a leader. Its other servers still had the data.
- **Cause.** The shard's desired set had both servers, but the second was no voter yet. The check looked at the desired set only if the shard had no leader, and so accepted the request.
  In the first seed that server answered again, and the leader finished the move 0.2 s later, just before it learned of the request.
- **Fix.** A request is refused if it leaves more than F of the desired set forgotten, also under a leader. Both seeds pass.
- **Cost.** Such a request must be repeated once the controller has replaced the first server in that set, which needs the metadata's shard. Nothing was timed, and no tester has run the fix.
  A second reader found no lasting refusal within the fault bound. Beyond it, the metadata's shard may itself wait for that request, which then stays refused until the server runs again.
- **Not covered.** By reading, the desired set could gain the server between the check and the decision. No seed has shown that.
- **Test.** Two cases of `TestForgetNeedsAMajorityOfTheNewestConfiguration`.
