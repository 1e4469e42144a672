# A `reserved:` key hid a Cilium rule that admits all namespaces

- **Found:** A comparison of the adapter with Cilium's source.
- **Showed:** `fromEndpoints` with `reserved:world DoesNotExist` was `safe`.
- **Cause:** The adapter limited the selector to its policy's namespace. Cilium adds no namespace to a selector with such a key.
- **Fix:** Such a key leaves the namespace, as one that names a namespace does.
- **Test:** "Cilium selector has a reserved key" in `testdata/scripts/enforced-policies.txt`, and the oracle's generator.
