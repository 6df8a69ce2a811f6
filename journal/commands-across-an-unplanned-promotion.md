# Commands reported success across an unplanned promotion

**Found by** a model-run test of the operator's tools. 65449ab has both bugs.

A command has the addresses of both sites. The primary is lost while the standby lags, and the standby is promoted with `--accept-loss`. The command's session follows.

| command | effect | cause | fix |
|---|---|---|---|
| `schema set`, and `SetSchema` and `DropSchema` in Go and TypeScript | It reported "in force" from a cluster that never had the schema, and violating writes committed. | The wait compared change counts of two clusters, and a promotion [raises them](numbers-across-promotions.md). The wait for an index already compared the clusters. | The same comparison. The outcome is reported as unknown, also after a planned switch. |
| `import` | It reported 200,000 objects, of which the cluster had 50,601. | Each batch is repeated while the cluster is unavailable, and a change of clusters counts as that. | After each batch, it checks that its cluster and term are the same, or follow a planned switch. Otherwise it fails at its end, and says to run it again. |

The test also showed that an import failed with an unknown outcome if a batch was in flight during a planned switch. It now repeats that batch in the new cluster.

The first fix compared only the first and the last cluster. A second test showed that it missed an unplanned promotion that was followed by a return to the first site.

A third test lost the promoted site before it had fenced the first one, which then made a planned switch. The import exited with 0, and a third of its rows were lost. The last check passed, because the switch's former primary was the import's first.
Remembering a failed check would miss a cluster that is lost between a batch and its check. So the connection pool counts its changes of cluster, and a planned switch must be the only change since the last check.

**Cost.** An import without a promotion sends no further request. One that commits nothing between two planned switches fails, although nothing is lost.

**Tests.** `TestWaitForASchemaEndsInAnotherCluster`, `TestImportSurvivesOnlyALosslessPromotion` and `TestImportFailsAfterAnAbandonedPromotion` in `test/standby`, and TypeScript's "the wait for a schema does not take the counts of another cluster".
