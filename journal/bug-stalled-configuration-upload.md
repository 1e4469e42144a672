# A stalled upload of a configuration got 400

- **Found by** an independent tester (a model).
- **Symptom.** Clients do not retry a 400.
- **Cause.** The handler reported every read error as an invalid configuration.
- **Fix.** A timeout is 408, as for other bodies.
- **Test.** `TestStalledConfigurationUploadGets408`.
- **Cost.** None.
