# `send -` held complete lines back

- **Found by** an independent tester (a model).
- **Symptom.** From a writer that flushes 4,096-byte blocks, 776 lines got no verdict in 20 s.
- **Cause.** The reader passed lines on only if a read ended exactly at a line's end, or after 256 KiB.
- **Fix.** It passes them on after every read that completes a line.
- **Test.** `TestCompleteLineOfAPipeIsPassedOnBeforeTheNextEnds`.
- **Cost.** Compressed input is parsed in smaller runs. Not measured.
