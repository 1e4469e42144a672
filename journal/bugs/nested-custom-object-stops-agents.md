# One nested custom object stopped all kinds

- **Found:** A test on a real API server: an HTTPRoute with `managedFields` of 9,995 levels stopped every page, without a log line or a gap.
- **Cause:** The envelope of a watch event or a list took it beyond the 10,000 levels of Go's decoder, and the agent retried for ever.
- **Fix:** The transport empties values below 1,000 levels in every JSON response. A page that still cannot be decoded makes its kind a gap, and a custom kind's stalled watch leads to such a list. The next page came after 1.3 s.
- **Test:** `TestDeepestObjectIsListedAndWatched`, `TestListThatCannotBeDecodedFailsOnlyItsKind`, `FuzzReaderEmptiesOnlyValuesBeyondMaxDepth`.
- **Cost:** One more pass over each JSON response.
