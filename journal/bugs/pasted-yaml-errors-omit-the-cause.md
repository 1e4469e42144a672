# The errors for YAML from a web page omitted their cause

**Found by** a newcomer's trial (a model).

**How it showed.** A no-break space gave "did not find expected key" or `"host-access" has no value`, and a Markdown fence "found character that cannot start any token".

**Cause.** YAML reads such a space as text, so the error comes from a later stage, and the parser knows no fence.

**Fix.** Any error of `base/strictyaml` names the first line with a fence, or with a Unicode space in its indentation or after its key.

**Test.** Four cases in `internal/config/misread_test.go`.

**Cost.** None: a file that is accepted is not examined.
