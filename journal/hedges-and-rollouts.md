# What S3, the SDK and Kubernetes really do

Three faults came from reading other systems' documents and source, not from a run.

## A hedge could cancel its own upload

Every upload carries `If-None-Match: *`. Amazon documents a 409 for one that meets another operation on its key, and says to retry. A hedge is exactly that. Each 409 counted as a failed attempt and was retried at once, so five of them ended the request in well under a second, and interrupted the first upload.

Taking 409 for success, like 412, would be wrong: the other upload may yet fail. Not hedging uploads would give up their tail. The rule now is that a request fails only once all its attempts have failed or hung, and that after a 409 it waits for the attempts that still run. That also covers five quick 500s beside a slow upload, and a `SlowDown` for a hedge.

## A losing attempt could end a refresh of credentials

The SDK's `CachedSupplier` refreshes on the thread of the request that finds the credentials due. That request is then slow, loses to its hedge, and is interrupted. `asyncCredentialUpdateEnabled` moves only the early refresh to another thread, and not the first or an overdue one. So each look-up now runs on a virtual thread that nobody interrupts. It costs one such thread for each request.

Both are tested against a stand-in on loopback, not against Amazon.

## A rollout could lose the majority

With `podManagementPolicy: Parallel`, the StatefulSet controller deletes the highest outdated pod whatever the state of lower ones. Against the API server and controllers of Kubernetes 1.34.3, with readiness set by a script, it deleted `coordinator-2` while `coordinator-0` was not ready.

| option | why not |
| --- | --- |
| `OrderedReady` | No member of a new or restarted group is ready until all are up, so the first would wait for ever. |
| `maxUnavailable: 1` | It needs a feature gate. |
| `OnDelete`, and evictions | Chosen. The disruption budget then decides. |

In the same set-up `deploy/kubernetes/restart` took the unready pod first, was refused while another had fallen, and went on afterwards. Nodes and workers had the same fault, and have the same cure. The price is one more command after `kubectl apply`.
