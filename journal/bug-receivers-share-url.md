# Two receivers with one URL disturbed each other

**Found by** an independent tester (a model).

**How it showed.** Two receivers posted to one Alertmanager with different labels. After one was removed, its alert fired for good.

**Cause.** The state of a delivery was keyed by URL alone. So the removal waited for the other receiver's sender, and the two also shared what a
filter had decided.

**Fix.** A second receiver of a URL has a destination of its own. Cursors and senders are paired with a new configuration by name first, and a removal
waits only for removed senders.

**Tests.** `TestReceiversWithOneURLAreIndependent`.

**Cost.** One field in a removal.
