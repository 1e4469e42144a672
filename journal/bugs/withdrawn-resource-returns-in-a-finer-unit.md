# A withdrawn resource without a unit returned in a finer one

**Found by** a review of the manual's caveats (a model).

**How it showed.** A node with 4 CPUs and no unit withdrew them under a pod with 3, and returned with 4,000 thousandths. The pod then counted as 3 thousandths, so an over-commit was `safe`.

**Cause.** Without a former unit, only the change of the limit shows a conversion, and a node forgot the limit of a withdrawn resource.

**Fix.** The node keeps that limit while the resource is in use, so its return is judged as a direct change is. Giving the resource an implied unit was rejected: a source that only starts to state its unit would get its pods converted.

**Test.** `TestWithdrawnResourceWithoutAUnitIsComparedWithItsLastLimit`.

**Cost.** One field for each node, and a record in the ledger's file for a node that has such a limit. A changed `put_node` compares its former resources.
