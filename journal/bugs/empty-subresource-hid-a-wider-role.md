# An empty subresource hid a wider role

- **Found by:** An independent tester (a model), with real processes.
- **Symptom:** Changing a role's resource from `secrets/`, which grants nothing, to `secrets` was `safe`.
- **Cause:** Both had the field `-` for the subresource, as did `secrets/-`.
- **Fix:** After a slash, that field is escaped.
- **Test:** "empty subresource differs from the resource" in `roles.txt`.
