# A call's refusal showed a value that its caller may not read

- **Found by** a model-run test.
- **Symptom.** A function brought an object with a number in a time field into a partial index. Its caller, who had only a call right, got ``field (hidden) is `1894111200` ``.
- **Cause.** The [earlier fix](call-refusals-named-keys.md) removed text in double quotes. This message had back quotes, and a truncated string lacked its closing quote.
- **Options.** Another pattern would miss the next format. Dropping values from all messages would hurt every caller that may read them.
- **Fix.** No text is scrubbed. A refusal declares in `Failure.key` the only object that its message describes, and the worker passes that on. The session server keeps the message if that key is readable or the caller may read every key. Otherwise it sends a constant for the code, so a new message is hidden by default. A unique violation is rebuilt from its fields.
- **The same kind.** A function that returned the refusal of its own query passed the value on as its own error; that now counts as the server's refusal. `PatchJSON` and the loss errors of `ModifyJSON` print no values inside a function, once it is deployed again.
- **Not changed.** Other errors that a function returns, such as `ErrNotFound` with a key or an error of `encoding/json`, are its own text. No server can tell which parts of that are secret.
- **During an upgrade.** A server of 65449ab that runs the function sends its query's refusal as the function's own error, so an upgraded session server passes it on. To hide every such error would hide the functions' own texts, and the caller can still connect to the older server. It ends with the last restart.
- **Cost.** A caller that may read only some keys gets no details of a refusal without an object, such as an overload. Before cluster version 4, a forwarded call's refusal has no key, because an older session server would pass that on, so it has no details either.
- **Tests.** `TestCalls/refused_values` in `test/e2e`, `TestCallRefusalsOfEveryCodeHideUnreadableKeys` and `TestPatchJSONInAFunctionKeepsItsErrors`.
