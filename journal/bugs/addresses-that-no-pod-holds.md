# Pods conflicted on addresses that they did not hold

- **Found:** A test as a user: after a reboot, a pod without a sandbox kept the address in its stale Multus annotation, and paged when another pod got it. A model-labelled case: two pods of interLink paged for 127.0.0.1.
- **Cause:** A hold lasted until the pod's end, and only secondary addresses were filtered.
- **Fix:** A pod whose `PodReadyToStartContainers` has returned to `False` holds no address and no virtual function. The condition is also `False` before the first sandbox, whose annotation is fresh, so the pod must show that it has run or that the condition changed after its start. Loopback, link-local and unspecified addresses are never held.
- **Test:** The scripts of `sandboxes.txt`, and the case `loopback-address-of-offloaded-pods-is-no-conflict`.
- **Cost:** Needs feature version 4. A conflict of a later sandbox is raised by the kubelet's report of it, and not by Multus' earlier write.
