# A gRPC client with its default limit cannot read a large result (open)

- **Found by** a model's review of 65449ab's manual, which admits it.
- **Symptom.** Most gRPC clients accept messages of 4 MiB. A larger page, frame or transaction of the feed fails until the client raises its limit.
- **Cause.** The server splits none of them.
- **Options.** None was tried.
- **Test.** `TestScanFitsTheDefaultMessageLimitOfAGRPCClient`, expected to fail.
