# The former owner of a seized namespace missed its finding

**Found by** a review of an earlier fix (a model).

**How it showed.** globex wrote acme's namespace and made itself the owner. acme's token got the alert and the incident, but no finding.

**Cause.** A finding is derived from the ledger, which had only the present owner.

**Fix.** From feature version 4 the router stores the owners that foreign writes have replaced, until the mark of the write ends. It keeps all of them: with only the newest, a second seizure would hide the finding from the first victim.

**Test.** `TestFindingOfASeizedNamespaceListsItsFormerOwners` in `internal/engine/ledger`.

**Cost.** A new record in the ledger's checkpoint, and 64 bytes and the name for each such owner.
