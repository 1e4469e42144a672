# The cell ignored a source's identity

**Found by** an independent tester (a model).

**How it showed.** A second source with the same cluster name and another `identity` made the cluster `current`, and its snapshot replaced the ledger.

**Cause.** The documents described a check that only the agent's lease had.

**Fix.** A cluster keeps the first identity until it is deleted, and a node refuses a request with another. Two sources whose first requests arrive before either is published are not told apart until their next request.

**Test.** `TestSourceWithAnotherIdentityIsRefusedUntilTheDeletion`.

**Cost.** Each result carries the identity.
