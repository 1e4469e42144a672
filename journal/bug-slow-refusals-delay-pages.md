# Slow refusals delayed other pages

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** A webhook took 14 s to refuse each of 100 messages. The page of another cluster arrived after 97 s.

**Cause.** Only 16 first attempts run at once, however long they take.

**Fix.** A first attempt that is 250 ms old no longer counts against that limit, up to 256 in all.

**Tests.** `TestSlowRefusalsDoNotDelayLaterPages`.

**Cost.** A slow receiver gets up to 256 concurrent requests, and a crash can repeat as many. More than 256 slow refusals still delay later pages.
