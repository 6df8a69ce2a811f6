# An import kept R's `1e+05` as a key

**Found by** an independent test of the operator's tools.

**Showed as** the keys `truck/99999`, `truck/1e+05` and `truck/100001`, and a reference to `depot/2e+05`, without a notice.

**Cause.** Only a reference such as `7.0` was refused as ambiguous.

**Fix.** An unquoted key, template field, reference or group with a signed positive exponent is a bad row, whose error names `--type`.
`export` quotes every key, so its files are unaffected. `1e05` may be hexadecimal and a key `7.0` may be a version, so both stay text.

**Cost.** Such a file needs one more flag.

**Test.** `TestUnquotedKeyInExponentFormNeedsAType` in `internal/admin/importer`.
