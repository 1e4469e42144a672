# An added member cut its cell off from the directory

**Found by** an independent tester (a model).

**How it showed.** In a fleet with TLS, a node on a new host got 401 from the directory. While it led, its cell ignored `config apply --fleet`, and no
status said so.

**Cause.** Only listed hosts are admitted, only the leader synchronized, and a failure was only logged.

**Fix.** Followers synchronize every 2 s too, so one listed node suffices. A node that the directory refuses warns in its status and names `cells
add`. Who is admitted has not changed.

**Tests.** `TestFollowerSynchronizesAndWarnsIfTheDirectoryRefusesIt`.

**Cost.** One request to the directory every 2 s for each follower.
