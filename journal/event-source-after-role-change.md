# A role's change stopped an EventSource for good

An independent test of company sign-in added a right to a role. The watches of its users ended with a final event, so browsers did not connect again.

**Cause.** The gateway reported every change of a credential's validity as `permission_denied`.

**Fix.** Changed roles end a watch or a call with `unavailable`. If the right is gone, the next request gets the final denial.

**Test.** `TestEventSourceMayReconnectAfterARoleChange`.
