# A snapshot drops the devices of a slice that is missing at that moment (open)

**Found by** an independent tester (a model).

**How it shows.** One of a pool's slices is absent, the agent sends a snapshot, and a device of that slice is allocated. That is a false `unknown-device`. Once, a second tenant got that warning instead of `device-conflict`.

**Cause.** `restatePool` keeps such devices only by sending nothing. A snapshot states the pool without them.

**Fix.** None was tried.

**Test.** `snapshot_drops_devices_of_missing_slice.py` is the expected failure.
