# A claim left its Volcano queue after an edit in a lost window

- **Found:** A review of the known issues and of the manual.
- **Cause:** The claim's holder had no record, so a snapshot replaced its queues.
- **Fix:** It has the record of its queues, and each commit names the one that it replaces. A snapshot cannot, so the ledger keeps both queues.
- **Shared claims:** The holder names one pod, whose unbind deleted it. It is now stated as long as any pod outside the default scheduler uses the claim, and passes to the next pod before that unbind. A holder without a pod was rejected: a snapshot drops it while a kind is unreadable.
- **Test:** The script "pod with a claim changes its group in a lost window" and "pods that share a claim lose their group".
- **Cost:** A legitimate change in a lost window also keeps the former queue charged, until the holder ends.
