# A binding before a second template's claim was safe

**Found by** an independent tester (a model), on a real API server.

**Symptom.** A pod had an allocated claim, and a template whose claim did not exist. Its binding was `safe`.

**Cause.** Any claim that was generated or reserved for the pod stood for all its templates. For the same reason, one allocated claim hid another template's unallocated one until the status named it.

**Fix.** A generated claim serves only the entry that its annotation `resource.kubernetes.io/pod-claim-name` names. A claim that is only reserved for the pod serves one template, unless another entry names it.

**Test.** Four scripts in `late-claims.txt` of `TestScripts` in `internal/source/kube/adapters`, of which three fail without the fix.

**Cost.** A new mapping version, so an upgraded agent sends one snapshot.
