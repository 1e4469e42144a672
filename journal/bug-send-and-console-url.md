# `send` hid a dead server and failed on a valid line, and `console_url` took a fragment

Found by an independent tester (a model).

**Symptom.** `send` of only a heartbeat to a dead server exited 0. `send --encoding json` got 413 for a valid line of 4 MiB. With `console_url: https://host#/`, Alertmanager refused every incident.

**Cause.** An expired heartbeat is dropped silently. Encoding an action again can lengthen its line, as from `prevVersion` to `prev_version`. Links append a second fragment.

**Fix.** `send` fails if the cell acknowledged nothing. A batch whose JSON line would be too long uses the binary encoding. A `console_url` with `#` is refused.

**Tests.** `TestSendFailsIfItDeliversNoneOfItsHeartbeats`, `TestJSONBatchWithOversizedLineIsStillDecodable`, `TestConsoleURLWithFragmentIsRefused`.

**Cost.** A configuration with such a URL must be corrected. Speed was not measured.
