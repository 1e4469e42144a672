# A backlog never crossed a slow link

- **Found by** an independent tester (a model).
- **Symptom.** 32 MB need 26 s at 10 Mbit/s. After 206 s and 257 MB on the link, 4,558 of 60,000 actions were checked.
- **Cause.** The congestion window frees a batch's share after 2 s, so all batches started, each on three nodes. Every upload then timed out and began again.
- **Fix.** A timeout limits a node to one bulk upload, and each quick acknowledgement allows one more. No bulk batch is hedged between two limited nodes.
  Keeping the share until the acknowledgement was rejected: a cluster that the cell refuses would then block the others.
- **Test.** `TestBacklogCrossesASlowLink`. On its simulated link the 26 s take 59 to 61 s.
- **Cost.** A node that was paused takes few bulk batches at first.
