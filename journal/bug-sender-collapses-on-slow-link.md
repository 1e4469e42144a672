# A backlog never crossed a slow link

- **Found by** an independent tester (a model).
- **Symptom.** 32 MB need 26 s at 10 Mbit/s. After 206 s and 257 MB on the link, 4,558 of 60,000 actions were checked.
- **Cause.** The congestion window frees a batch's share after 2 s, so all batches started, each on three nodes. Every upload then timed out and began again.
- **Fix.** A timeout limits a node to one bulk upload, and each quick acknowledgement allows one more. No bulk batch is hedged until one is quick, or the backlog ends.
  A first version hedged none between two limited nodes. An independent tester (a model) showed that one outage then let a paused node delay an alert by 6 s.
  Keeping the share until the acknowledgement was rejected: a cluster that the cell refuses would then block the others.
- **Test.** `TestBacklogCrossesASlowLink`. `TestBulkBatchIsHedgedAgainAfterAnOutage` has the regression.
- **Cost.** A node that was paused takes few bulk batches at first.
