# An incomplete pool lost its dedication, and kept withdrawn devices

**Found by** an independent tester (a model). The manual had listed the first as a limit.

**Symptom.** A driver recreated the unlabelled slice of a dedicated pool first. A foreign claim in that interval was `safe`, and one that had been reported alerted again.
Separately, allocating a device that an updated slice had withdrawn was `safe` until the pool was whole.

**Cause.** A `put_pool` could not say that its tenant was unknown. And the agent took every loss of devices in an incomplete pool for a missing slice.

**Fix.** `put_pool` has the field `provisional`, with which an empty tenant keeps the ledger's. The dedication ends once the pool is whole without a label, or when the label is removed from a stored slice.
A slice that is updated in place now drops the devices that it omits.

**Test.** `TestScripts/pools` in `internal/source/kube/adapters`, and the generator of `test/model`.

**Cost.** One more field in the action format. If a driver ends a dedication by a republish, it lasts until that republish is complete.
