# A stored control character blocked `config apply`

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Release 0.1.0 had stored a `reason` with U+0092. After the upgrade, `config get` and `config apply` of any file failed with "control characters are not allowed".
- **Cause.** Both print the stored configuration by parsing its JSON as YAML. JSON leaves that character unescaped.
- **Fix.** `config.FormatYAML` escapes such characters first. A new configuration with one is still refused.
- **Test.** `TestStoredControlCharactersArePrintedAsEscapes`.
- **Cost.** None.
