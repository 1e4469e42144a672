# A second switch from `record` to `page` missed a critical finding

**Found by** an independent tester (a model).

**How it showed.** A summary paged for two findings. One was repaired, another began under `record`, and the next switch paged nothing.

**Cause.** The summary still counted as two paged findings.

**Fix.** Each finding of its rule that ends lowers that count. A finding that begins and another that ends within one step of evaluation still cancel out.

**Test.** `TestNewFindingPagesAfterOneOfASummaryHasCleared`.

**Cost.** If the finding that ended was not one of the summary, the next switch pages one more summary.
