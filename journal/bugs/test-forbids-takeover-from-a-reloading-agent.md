# A test forbade the takeover from an agent that was reloading

**Found by** a run of CI at a load average above 300, in `TestAgentOfRelease030IsReplacedWithoutLoss`.

**Cause.** An agent of 0.3.0 reads its cluster again some seconds after the cell activates a feature version, and sends nothing meanwhile. The standby took its lease as stalled, as designed. The test required that it never does.

**Fix.** The test accepts a takeover only from a stalled holder that has logged that reload. It still requires every alert and no lost window. The product is unchanged.
