# A node with TLS forwarded tokens in plain text

- **Found by** an independent tester (a model).
- **Symptom.** With an `http://` server in the cell map, a fleet query passed the caller's admin token to it unencrypted.
- **Cause.** Only the client's redirects checked the scheme.
- **Fix.** A node with TLS calls no `http://` server. A cell with no other reads as unreachable, and the error names its URLs.
  Refusing any list with such a server cut a fleet that turned TLS on off from its directory, as an independent tester (a model) showed.
- **Test.** `TestNodeWithTLSCallsNoCellInPlainText`.
- **Cost.** A fleet cannot mix cells with and without TLS.
