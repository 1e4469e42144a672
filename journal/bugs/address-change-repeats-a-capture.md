# An address change repeats a capture (open)

- **Found by:** An independent tester (a model), with real processes.
- **Symptom:** Two conflicting Ingresses alert again when their controller writes a new address to each in turn.
- **Cause:** Between the writes they have different addresses, which reads as two proxies.
- **Not attempted:** Retaining the conflict until both statuses have changed. It must still clear when only one Ingress moves.
- **Test:** "address of two conflicting Ingresses changes" in `open-bug-verdicts.txt`.
