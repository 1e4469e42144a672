# Each cluster's file had the whole configuration twice

**Found by** a tester (a model).

**How it showed.** With 2,500 clusters and a configuration of 867 KB, a checkpoint had 815 MB and took over 40 s. A follower that had missed nothing was ready after 26 to 29 s.

**Cause.** Each file had the configuration of the log and that of the ledger in its JSON, which was encoded and parsed for each cluster.

**Options.** A reference to one shared copy would end the rule that a file stands alone, on which archives, exports and moves rely. Storing only a cluster's own entries does nothing for patterns,
and gives each cluster a decoded copy of the rest.

**Fix.** From feature version 4, a configuration of 4 KiB or more is one Zstandard record in the file. It is compressed once and decoded once for all clusters.

**Test.** `TestFileHasALargeConfigurationOnceFromItsFeatureVersion`.

**Cost.** A change of the format. The size of a checkpoint is still the product of the clusters and the compressed configuration.
