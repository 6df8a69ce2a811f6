# A promoted restore had no term and no fence

- **Found by** a model-run test. The missing fence was [a known limit](explicit-promotion.md).
- **Symptom.** The source and its promoted restore both acknowledged commits. New clients also preferred such a restore to its own promoted standby, and lost 10 of 20 commits.
- **Cause.** A backup did not name its cluster's addresses. A cluster at term 0 replaced every ancestor, and a restore inherits ancestors that may later replace it.
- **Fix.** A backup describes its cluster, and the promotion takes a term and sends fences like any other (R6). For the restores that 65449ab has promoted, Go and TypeScript clients let term 0 win only against a cluster that does not list it.

A fence makes the promotion of a drill's copy dangerous:

| option | verdict |
|---|---|
| Always require `--accept-loss` | It breaks the documented recovery, and a flag that is always needed warns nobody. |
| The command asks whether the source serves | Its machine may not reach a source that the copy's servers do reach. |
| A server of the copy asks, with the credentials and the path of a fence | Chosen. It follows the source's successors, because the sites may have switched since the backup. |

- **The same kind.** The promoted standby of a drill's copy inherited the copy's ancestors, and so took over production's clients. A copy no longer passes them on.
- **What a second model-run test found.** With the source down, the check missed its former primary, which served again. A backup now names that too.
- **What remains.** A primary does not know the addresses of a standby that has never replaced it, so the check finds that one only through the source. A copy that is promoted while production is unreachable fences that later: it cannot be told from a recovery. A backup of an earlier release has no addresses, so its source gets no fence; the command says so, and `status` warns until `standby forget`.
- **Cost.** A promotion waits up to 2 s for each silent cluster in a chain of successors. After a recovery, `status` warns until the source is fenced or forgotten.
- **Tests.** `rival_test.go` in `test/standby`, `TestSelectCluster`, and `standby.test.ts`.
