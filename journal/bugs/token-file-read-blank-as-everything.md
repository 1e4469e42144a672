# The token file read a blank scope as every tenant, and dropped later documents

**Found by** a newcomer's trial (a model), on a running cell.

**How it showed.** Commenting out the last entry under `tenants:` gave the token every tenant. A second part after `---` was ignored, and the next `tokens create` deleted it. The cell map dropped such a part too.

**Cause.** The configuration had a strict decoder, and these two files a separate, lax one that kept nulls and read one document.

**Fix.** `base/strictyaml` is the one decoder of all three. It converts the parser's nodes by the type of the target field, and refuses nulls, empty strings, later documents and unknown fields with their line. A running node keeps its previous tokens.

**Test.** `TestTokenFileThatWouldBeMisreadIsRefused` in `internal/security`, `TestReadFileNamesTheError` in `internal/fleet/cellmap`.

**Cost.** Field names are case-sensitive in these files too.
