# Valid ID tokens were refused

**Found by** an independent tester (a model), with a mock provider and a running cell.

**How it showed.** A user with 300 directory groups got 431. After the rotation of a key without `kid`, new tokens were refused for up to 5 minutes.

**Cause.** Headers were limited to 16 KiB. Any known key counted as that of a token without a key ID, so nothing was fetched.

**Fix.** The limit is 32 KiB. Without a key ID, the node fetches the keys unless a known one verifies the signature.

**Test.** `TestReplacedKeyWithoutAnIDIsFetched` in `internal/security`, `TestRequestWithALargeTokenIsRead` in `internal/cell/server`.

**Cost.** A connection can hold twice the memory for its headers. A token above that limit, as with 600 such groups, is still refused.
