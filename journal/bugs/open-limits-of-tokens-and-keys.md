# A node of 0.2.0 refuses a file with a limited token

**Found by** a review of the manual's caveats (a model). It stays open.

**How it shows.** The node refuses a token file with a scope or an expiry, and so ignores later revocations.

**Why no fix exists.** Neither 0.2.0 nor 0.3.0 can change, and all nodes read one file. A fix needs a file in which 0.3.0 finds a limited token, and which 0.2.0 loads without granting that token more.

| Where the limit is stated | 0.2.0 | 0.3.0 |
|---|---|---|
| In the token's entry | Refuses the file: the field is unknown | Applies it |
| In a comment, while the token is in the list | Grants the token everything | The same |
| With its token in a second document or file | Ignores the token | Ignores the token, and its `tokens` commands delete a second document |

0.3.0 learns a limit only from the first row, which 0.2.0 refuses. The last row would break every limited token during an upgrade from 0.3.0. `tokens create` works offline, so it cannot know which releases will read the file.

**Test.** `TestOpenBugRevocationBesideALimitedTokenIsUnreadableByRelease020` in `internal/security`.
