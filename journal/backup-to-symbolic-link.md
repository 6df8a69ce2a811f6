# A backup replaced a symbolic link

**Found by** an independent test of the operator's tools.

**Showed as** a successful `backup` to a link, after which the link was a file and its target still had the old backup.

**Cause.** `atomicfile.Write` renamed its temporary file over the link. Exports and the files of `qgraph certs` use it too.

**Fix.** It resolves the link first, and writes beside the target. A dangling link is an error, because its volume may not be mounted.

**Test.** `TestSymbolicLinkKeepsItsTarget` in `internal/base/atomicfile`.
