# The cells refused each other after a renewal of their certificates

- **Found by** an independent tester (a model).
- **Symptom.** Once the former certificates had expired, or their authority was removed, calls between cells got 401 until a restart. A cell missed `config apply --fleet`, and so an alert.
- **Cause.** The synchronization never lets its connection idle. The other cell verifies the certificate of that connection's handshake at each request.
- **Fix.** A node replaces its client of a cell when its certificate has changed.
- **Test.** `TestCallToACellPresentsTheRenewedCertificate`.
- **Cost.** New handshakes after a renewal.
