# A standby of a fenced primary reported no lag

- **Found by** a model-run test.
- **Symptom.** A third cluster had fenced the primary. Its standby stayed "123ms behind", and its promotion reported no loss before the present, although it lacked commits from 15 s earlier.
- **Cause.** The follower kept reaching the end of an idle feed.
- **Options.** Stopping the follower would leave the rest of that feed unapplied, and keep a time from after the promotion.
- **Fix.** It goes on, but its time stays at or below the successor's term, and `status` asks for a seeding from there. It also stores the successor, so that its own promotion fences that without the primary.
- **What remains.** Until the fence has reached the primary, the standby cannot know. A term of 65449ab is no time, so the lag then looks like decades.
- **Cost.** None.
- **Test.** `TestStandbyOfAReplacedPrimaryLagsAndFencesTheSuccessor`.
