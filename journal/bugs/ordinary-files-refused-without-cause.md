# Ordinary files were refused without their cause

**Found by** a newcomer's trial (a model): 11 cases.

**How it showed.** JSON with `\/` or an emoji, `%YAML 1.2`, UTF-16, a merge key with an override, and PEM files or key sets with a byte order mark were refused. A bad duration or limit named no field.

**Cause.** The YAML parser lacks two of JSON's escapes and accepts only the directive 1.1. Each reader handled encodings by itself, or not at all. Durations were parsed after the lines were lost.

**Fix.** `base/textfile` decodes each of these files. `base/strictyaml` rewrites those escapes and the directive, and parses every scalar while it has the line.

**Test.** `TestVariantReadsLikeItsCleanFile` in `internal/config`; `TestMergedTokenKeepsTheLimitsThatItDoesNotOverride` and `TestPEMFilesWithByteOrderMarksAreRead` in `internal/security`.
