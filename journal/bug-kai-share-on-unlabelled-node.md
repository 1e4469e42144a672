# A running KAI share on a node without the memory label was an `unknown-device`

**Found by** a model that reviewed the tests, and suspected that a script in `cards.txt` expected a false alert.

**The script is right.** KAI's predicate refuses a request in MiB on a node whose `GpuMemorySynced` is false, so a binding to a node that never had the label is a fault.

**Symptom.** A nearby case was false. An agent that first started while the label was absent reported `unknown-device` for each running share in MiB, although KAI had placed it correctly.

**Cause.** The share was charged to a card whose size the agent could not state.

**Fix.** A scheduled pod that is first seen admitted on such a node is not charged until the label returns. The existing coverage gap names the node. A pod that was charged once stays charged.

**Test.** The last two scripts in `cards.txt` of `TestScripts` in `internal/source/kube/adapters`. The first fails without the fix, and the second requires that a real finding outlasts the admission.

**Cost.** A wrong binding that was admitted before the agent's first start, or in a lost window, is only that coverage gap. Each share in MiB has one index value.
