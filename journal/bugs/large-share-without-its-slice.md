# A share above 9.2P was clamped after a lost window

- **Found:** A review of the known issues. 500P of 720P alerted after the device's slice had been deleted in a lost window.
- **Cause:** Only a limit kept a name in whole units. An [earlier attempt](kubernetes-checks.md#a-share-above-92p-was-clamped-while-its-slice-was-missing) let any such share do so, which rounded the charges of an 800m device down to 0.
- **Fix:** The share does so only if no slice lists its device, and the remaining slices have no limit below 1Mi under its name.
- **Failed attempt:** Doing so also for a pool without any slice. A snapshot then restated the shares of a pool of 800m devices in whole units while the ledger kept thousandths, and alerted again for a known over-commit. The agent cannot see which unit the ledger has, so that case stays open. A unit in each entry of `allocate` would close it, and was not tried.
- **Test:** The scripts "large share…" of `unobserved-devices.txt`; open: "large share fits while its pool has no slice".
- **Cost:** Needs feature version 4. One index entry for each device that allows shares.
