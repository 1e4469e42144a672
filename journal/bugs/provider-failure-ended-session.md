# A brief failure of the identity provider ended a session

**Found by** an independent tester (a model), with a mock provider and a running cell.

**How it showed.** The provider's 429 became 400, at which the console deleted its refresh token. If the keys could not be fetched after a rotation, the node discarded the new refresh token, and the former one was spent.

**Cause.** Every status below 500 counted as a refusal, and a renewal needed a verified ID token.

**Fix.** 408 and 429 mean that the provider is unavailable. A renewal that lacks only the key returns the new tokens without a name and role. Each request verifies the ID token anyway.

**Test.** `TestSessionOutlastsBriefFailuresOfTheProvider` in `internal/security`.
