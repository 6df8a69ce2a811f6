# Accepted content broke other clients' reads

An independent test of the limits wrote objects with an oversized varint, a mismatched group, a field number above 32 bits, a label of 2,000 bytes or a reference to a system key.
Other clients' scans, watches, exports, imports or `verify` then failed.

**Cause.** The server checked content with the generated decoder, which is more lenient than the clients', and lacked two of the clients' limits on references. An unknown field in a reference edit reached the content too.

**Fix.** The server accepts only the fields that clients write, each singular field once, and applies the clients' limits to every added reference. A restore is exempt from those two limits, and any reference may be removed.
Objects that are already stored are not repaired; deleting or overwriting them works.

**Test.** `TestContentThatBreaksReadersIsRefused`. `TestCheckContentAgreesWithTheDecoder` required agreement with the lenient decoder; it now requires that two decoders agree on all accepted content, and that canonical content is accepted.
