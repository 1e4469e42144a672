# One large alert kept its cluster from moving

**Found by** a tester (a model), as a regression of the [complete lists](lists-of-tenants-and-nodes-were-truncated.md), before any release had them.

**How it showed.** A snapshot of 14,000 nodes that broke three rules raised an alert of 2.65 MB. `cells move` then failed for good, and so would a drain.

**Cause.** The lists could take 4 MiB, which fits a result. A move copies each alert in one command, which may have 2 MiB. The bound also ignored JSON's escapes, which can make a name six times as long.

**Fix.** The bound is 1 MiB of JSON. Splitting an alert over several commands would keep longer lists, and needs a new format of the transfer. It was not built.

**Test.** `TestCompleteListsFitInOneCommandOfAMove`.

**Cost.** Lists are truncated from about 16,000 names of 60 characters in one alert, instead of 66,000.
