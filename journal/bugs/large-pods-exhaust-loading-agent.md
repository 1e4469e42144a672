# Large pods exhausted each loading agent

- **Found:** A test on a real API server: with 450 pods of 1.2 MB, running agents took 139 MiB and restarted ones over 1 GiB.
- **Cause:** A page, and the buffer ahead of the mapper, had 1,000 objects of any size.
- **Fix:** Both sources end a response at 32 MiB and ask for an eighth as many objects, then double that again. The buffer counts bytes. Restarted agents peaked at 194 MiB. With the etcd source and 200 such pods, they peaked at 217 MiB. Starting with small pages was rejected, because large objects can follow small ones.
- **Test:** `TestListIsPagedByBytes`.
- **Cost:** The store builds the large page once or twice for nothing.
