# A directory that was replaced while it was down served again (partly open)

- **Found by** an independent tester (a model).
- **Symptom.** `cells add` gave a restored directory new addresses while the original was down. Once that returned, both acknowledged its clusters for good.
- **Cause.** The restored one forgot the original's addresses with that edit. The original never asked another cell, and those no longer called it.
- **Fix.** The restored one stores the former addresses, and does not complete while a confirmed instance answers there. A serving directory fetches the other cells' maps, and
  treats a later one with other servers for its cell as if that cell had offered it: it adopts the map and loses its confirmation.
- **Tests.** `TestRestoredDirectoryIsNotConfirmedOnceTheOriginalHasReturned`, `TestReplacedDirectoryStopsServingOnceItReachesAnotherCell`.
- **Cost.** The field `former_servers`, up to a second more before a restored directory completes, and two requests a second from the directory to each cell.

**Still open.** An original that returns after the other's confirmation serves until a cell with the new map answers it. None does in a fleet of one cell, or if the others refuse its certificate.
Until then it has the same disk and the same messages as after an ordinary restart, so only waiting at every start could close that window.
`TestOpenBugReplacedDirectoryWithoutAnotherCellServesAfterARestart` is the expected failure. Two designs were rejected without code:

- The directory waits for another cell at each start. An outage of the others would then stop the checking of its own clusters, and a fleet of one has no cell to ask.
- The replacement keeps calling the former addresses and stops the original. A confirmed trial could then stop the real cell, and a secured original refuses its certificate.

An independent tester (a model) found two further cases in which the original keeps serving. `detectReplacement` ignores a cell that was restored too, because its instance differs, and a layout with the original's own revision. No code was tried for those.
