# Conditions and times meant something else than they said

**Problem.** Any text after an operator was one string, so `status != 'open'` held for open shipments, and an expiry deleted them. Times as PostgreSQL, Python and Java print them were null.
Both came from a user trial. Every server derives entries from a stored definition, so its meaning cannot change in place.

**Conditions: refuse.** `grammar.go` admits one field, one operator and one value. `syntax.go`, which gives a stored text its meaning, is separate and frozen per encoding version.

| option | why not |
|---|---|
| Parse SQL's quotes, `and` and `NULL` | One text would have two meanings in a mixed cluster, and a partial SQL invites `or` and `in`. `!=` also differs from SQL's for null. |
| Allow several bare words unless one is a keyword | A list of keywords is a guess. `depot = New York` now needs quotes. |
| One strict parser for everything | It uses Unicode classes, which change with Go's version. A stored definition must compile on every server for ever. |

A stored condition that the grammar refuses keeps its entries, and stops its expiry. That follows from the definition, so it needs no migration and holds as soon as the leader of the registry's shard runs this release.
It also stops the expiry of a condition that was read as meant, such as `depot = New York`. No rule can tell the two apart.

**Values: encoding version 1,** for the indexes that are created at cluster version 3. It reads more forms of times, and refuses what it cannot place.

| a time without a zone | why not |
|---|---|
| null, as before | The shipment silently leaves the due list. |
| UTC | An expiry could delete 12 hours early. It is available as `:utctime`. |

The first draft refused every value that is not a time. An existing test stores `0` for "unset", and `""` and `"infinity"` are as common, so a value without a digit from 1 to 9 stays null.
`verify` counts all values that are null because they do not fit.

**Old indexes** keep version 0 and show a warning. Switching one in place would leave its null entries behind, and would make an expiry delete objects that it had never covered. So `index create --replace`
builds a second index under the name, and drops the first in the catalog version after the second is ready. The same command corrects a condition and rebuilds a unique index.

**HTTP.** A query's numbers are doubles in the schema, so the codec refuses a decimal whose digits a double does not keep. Passing it on exactly would need a second decoder for each request with a query.

**Restores** pause every expiry. Pausing only the indexes with expired objects would still delete the restored state seconds later.
