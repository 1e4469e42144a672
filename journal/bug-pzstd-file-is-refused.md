# `check` and `send` refuse a file that `pzstd` made

**Found by** an independent tester (a model).

**How it shows.** `check` exits with 2 and "invalid JSON". `send` has the same reader.

**Cause.** The file starts with a skippable frame, and `ReadDecompressed` knows only the magic number of a data frame.

**Fix.** The magic numbers of skippable frames select zstd too.

**Test.** `TestSkippableZstdFrameIsIgnored`.
