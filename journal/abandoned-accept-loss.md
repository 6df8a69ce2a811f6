# A plain promotion finished an abandoned `--accept-loss`

- **Found by** a model-run test.
- **Symptom.** `cluster promote --accept-loss` was interrupted after its seal, and the primary went on. A later plain `cluster promote` never contacted it, exited with 0, and lost 20 of 20 commits. `status` showed an ordinary standby.
- **Cause.** No case of the command matched a seal that accepts a loss, so it fell through to the remaining steps. The model missed it, because it counted a loss as accepted once such a run had started.
- **Options.** Removing the seal would save a seeding. But the preparation may have started the standby's feed and schemas, and once it is finished, a stalled command may open the cluster without reading the control again (R2). Not built.
- **Fix.** The command refuses, and prints both ways on. The transaction of the seal checks that too, for a switch that `--accept-loss` overtakes. It also marks the progress, so `status` shows the seal. The model now accepts a loss only when that run opens the cluster.
- **The same kind.** A resumed switch compared only the primary's own term, so it opened beside a third cluster that had fenced the primary since. It now compares that fence too. A switch's fence fails if another has arrived during its pause.
- **Cost.** After an abandoned `--accept-loss` the standby needs a seeding. `status` does not show a seal that 65449ab has written, although the command refuses it. The command of 65449ab keeps the bug.
- **Tests.** `interruption_test.go` in `internal/admin/standby`, `TestStatusShowsASealedStandby`, and the mutation `SwitchFinishesAnySeal`.
