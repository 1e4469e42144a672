# A later configuration dropped queued alert webhooks

**Found by** an independent tester (a model), on release 0.1.0.

**How it showed.** A webhook in mode `alerts` was down while violations were raised. Their rule was set to `record` for a few seconds. They were never
sent, and nothing counted them.

**Cause.** Whether an alert is sent was decided at each attempt, by the configuration of that moment. Maintenance windows and filters had the same
fault. The queue of a removed receiver was not counted either.

**Fix.** At a change of the configuration, a cursor with pending alerts keeps the settings under which they were raised. The pending notifications of
a removed receiver count as dropped.

**Tests.** `TestQueuedAlertIsJudgedByTheConfigurationOfItsTime` and `TestNotificationsOfRemovedReceiverAreCounted`.

**Cost.** The replicated state has one copy of the rule settings and maintenance windows for each distinct configuration with a pending alert.
