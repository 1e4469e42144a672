# A malformed configuration killed the node

- **Found by** an independent tester (a model).
- **Symptom.** `PUT /v1/config` ran the node out of memory with 6,000 entries that lacked their list dashes, or 14,000 that merged an anchor of 100 KB.
- **Cause.** The decoder builds an error for each pair of equal keys, and aliases were expanded before any size check.
- **Fix.** A linear pass first refuses a repeated key, a mapping of over 4,096 keys, an anchor that contains itself, and an expansion beyond 4 MiB.
- **Test.** `TestDocumentThatIsCostlyToDecodeIsRefused`.
- **Cost.** Those two limits are new.
