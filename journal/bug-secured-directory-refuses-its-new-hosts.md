# With TLS and tokens, the directory's cell could not move to other hosts

- **Found by** an independent tester (a model).
- **Symptom.** After a restore on other hosts, or a replacement of all members, `cells add` of that cell got 401 through every cell. A restored one never served.
- **Cause.** The command probed the new servers with the node's certificate, which counts as a token only for a host that is listed already.
- **Fix.** A change of a listed cell's servers calls other nodes with the requester's token, as a fleet-wide query does. Who is admitted has not changed.
- **Rejected.** Admitting the hosts in a node's file to its own cell. A removed host would stay an admin until every node had restarted.
- **Test.** `TestSecuredDirectoryIsRestoredOnAnotherHost`.
- **Cost.** That token must be valid in the directory's cell and in the changed one.

**A bug of that fix,** found by an independent tester (a model): `cells add` on a trial of the directory made it a second serving instance, as it already did without TLS. A restored directory now
refuses the command while a confirmed instance answers at its listed servers (`TestRestoredDirectoryTakesNewAddressesOnlyOnceTheOriginalHasStopped`). It cannot notice one that it does not reach.
An original that is down during that command and returns has [its own entry](bug-replaced-directory-returns.md).
