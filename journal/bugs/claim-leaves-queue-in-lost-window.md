# A claim left its Volcano queue after an edit in a lost window

- **Found:** A review of the known issues and of the manual.
- **Cause:** The claim's holder had no record, so a snapshot replaced its queues.
- **Fix:** It has the record of its queues, and each commit names the one that it replaces. A snapshot cannot, so the ledger keeps both queues. Still open: if two pods share the claim and both lose their group, the holder ends with the pod that it names. That needs a holder that the ledger ties to a claim, which was not tried.
- **Test:** The script "pod with a claim changes its group in a lost window"; open: "pods that share a claim lose their group".
- **Cost:** A legitimate change in a lost window also keeps the former queue charged, until the holder ends.
