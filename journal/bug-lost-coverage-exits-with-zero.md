# After a loss of coverage the commands read as all-clear

**Found by** an independent tester (a model).

**How it showed.** The agent lost its permission for claims while a conflict stood. `status --exit-code` went from 1 to 0, and `findings` printed only "No findings."

**Cause.** The status lacked the windows without coverage, which only window queries read.

**Fix.** The status lists `uncovered_windows`. They give exit code 4, and `findings` warns while the loss lasts.

**Test.** `TestCommandsReportALossOfCoverage`.

**Cost.** One field in the status. Exit code 4 stays until the window expires.
