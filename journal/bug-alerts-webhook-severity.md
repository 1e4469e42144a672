# The filter of an `alerts` webhook used the severity of another rule

**Found by** an independent tester (a model).

**How it showed.** One action broke a critical rule and a warning rule. A filter for the warning rule with `severity: warning` missed it, and `severity: critical` matched although the critical rule was only recorded.

**Cause.** Each rule was compared with the alert's severity, which is the highest of its rules.

**Fix.** Each rule has its own severity, as for incidents.

**Test.** `TestAlertFilterUsesTheSeverityOfEachRule`.

**Cost.** A stored policy has the name and severity of each own rule.
