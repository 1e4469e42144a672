# A running node loaded a certificate that its peers refuse

- **Found by** an independent tester (a model).
- **Symptom.** One node's certificate was copied over the others'. Nothing was logged, and after its next restart that node could not rejoin.
- **Cause.** A reload checked only that the key fits the certificate. The name was checked once, at the start.
- **Fix.** A node with peers makes a peer's checks at each reload: name, issuer, both usages and validity. It keeps the previous content and logs the cause.
- **Test.** `TestReloadRefusesCertificateThatPeersWouldRefuse`.
- **Cost.** A CA file that drops the issuer of the node's own certificate takes effect only together with a new certificate.
