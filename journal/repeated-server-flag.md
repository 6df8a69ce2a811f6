# A repeated flag stopped the upgraded server

**Found by** the reproductions of other bugs, whose servers get `--memory` once as a default and once as an override. They never started.

**Cause.** The fix for a repeated `--key-field` refused every repeated flag of every command. For a server, the released binary took the last value,
which is how service definitions override a shared command line, and no data is dropped by it.

**Fix.** `qgraph server` takes the last value again. Other commands still refuse two.

**Test.** `TestEveryRepeatedFlagIsAListOrAServerSettingOrRefused` in `cmd/qgraph`.
