# Open gaps in many clusters exhausted the memory

**Found by** two testers (models).

**How it showed.** 1,000 clusters each missed one action, and went on sending. The nodes were killed at 3 GiB after 8 million actions, and again after most restarts.

**Cause.** Each cluster kept 4 MiB of waiting actions outside the shared bound. Each also kept its lowest spilled block decoded, which nothing counted.

**Fix.** The 4 MiB are at most an equal part of the shared bound. Decoded blocks count towards it, and a chain loads none while their description shows that its gap is still open. No result changes.

**Test.** `TestGapsOfManyClustersShareTheMemoryOfWaitingActions`.

**Cost.** With many gaps, actions are spilled in smaller runs. 12 million waiting actions in 1,000 clusters peak at 999 MiB. A chain without spilled actions does nothing more.
