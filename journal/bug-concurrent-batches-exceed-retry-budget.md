# Concurrent batches exceeded the client's retry budget

- **Found by** the developer who repeated the tests on an overloaded machine: `TestRetriesOfManyBatchesShareABudget` failed in 1 of about 30 runs of its package.
- **Symptom.** A node that refused everything got 4,354 requests where the budget allowed 4,068. No action was lost.
- **Cause.** `rate.Limiter.Allow` reads the clock before it takes its lock. A caller that is delayed in between sets the limiter's time back, and the next caller gains the tokens of that interval again.
- **Fix.** The retry budget and the hedge budget are charged under a mutex of the pool. The limiter of route refreshes has a burst of 1, so it refuses a delayed caller and keeps its time.
- **Test.** `TestConcurrentCallersDoNotExceedABudget` failed in 20 of 20 runs without the mutex, and in 0 of 100 with it.
- **Cost.** One more lock for each retry or hedge. A first attempt takes none.
