# Each Kubernetes node got every server's private key

- **Found by** a model's review of the manual.
- **Cause.** The pods of a StatefulSet share one template, which cannot name a secret per pod. A node may read the whole of each secret that its pod names.

| option | verdict |
|---|---|
| One StatefulSet and secret per server | Not built. It renames the pods and their volume claims, and a change restarts all servers at once, or needs a script that paces them. |
| Issue each certificate inside Kubernetes | Not built. It needs a new component, with the authority's key. |
| Store each key on its server's volume | Chosen. The template names no secret, and the pods keep their names and their paced rollout. |

- **Wrong guess.** That a key has to come from a secret, which left only the first two options.
- **Fix.** A sidecar with a shell delays the server's start until the file exists, and `kubectl exec` stores it. The server reloads that file, so a renewal needs no restart any more.
- **Cost.** A second image, Kubernetes 1.29, and one command for each new volume. A snapshot of a volume has its key. The example's init Job still has the operator's credential until it is deleted.
- **Test.** `TestKubernetesNodeGetsOnlyItsServersPrivateKey` refuses any secret in the template, and runs the manual's `install_key` locally. It replaces the test of the container's mounts. The API server of
  Kubernetes 1.34 accepted the manifest under the `restricted` standard, as an update of that of 65449ab. It has not run on real nodes.
- **A regression.** The first version named the key in the settings file, which only the server reads. A model-run test found that the manual's `kubectl exec` was then refused.
  The variable `QGRAPH_TLS_CERT` is back, and `TestKubernetesContainersFormRestartAndGrowACluster` runs `status` with the container's variables.
