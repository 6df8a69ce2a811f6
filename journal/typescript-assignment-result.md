# The result of an assignment replaced a JSON document

**Found by** an independent test of the clients.

**Symptom.** `tx.modifyJson(key, (value) => (value.address = address))` stored the address as the whole document, if the stored address was equal.

**Cause.** A result was refused only if the document's text had changed, or the result was a parsed container. A newly attached container with the same encoding was neither.

**Fix.** The encoder records the containers that it visits, and a result among them is refused with `invalid`.

A second independent test showed that `(list) => list.splice(10)` still stored `[]` if it removed nothing. If the document is an array, each of its arrays now has
a non-enumerable `splice` that records its results, which are refused too.

**Test.** `clients/typescript/test/json.test.ts`.

**Cost.** One set insertion per encoded container.
