# A restarted Alertmanager pages again after a resolution

**Found** by a test with two clustered Alertmanagers, of which one was down for 16 s when ten incidents opened. It paged for each one 2 s after its peer had resolved it, and resolved it 16 s later.

**Cause,** inferred from those times. The instances' timers for `group_interval` have different phases. The later one takes its alerts, waits for `--cluster.peer-timeout`, finds its peer's resolution, and sends what it had taken.

**Open, and no fix was tried.** A shorter peer timeout would shorten that window.

**Test.** None shows this trigger, which needs the timers of real instances. It shares the known issue of an unreachable Alertmanager.
