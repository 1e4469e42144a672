# Two clusters with one key were accepted if only one binding stored it

**Found by** an independent tester (a model), on a running cell.

**How it showed.** One cluster was bound with `--keys` and one without, with the same issuer. A token of the first wrote the second.

**Cause.** The check compared the issuer's URL of one with the thumbprints of the other.

**Fix.** An issuer whose keys are fetched can be that of only one cluster.

**Not done.** Two different issuers that publish one key are not compared. Refusing a fetched key that another cluster has would let any issuer lock that cluster out, by publishing its public key.

**Test.** `TestIssuerWithFetchedKeysBindsOneCluster` in `internal/security`.
