# A store's error read as an absent object

**Found by** a review of the object store's library against its source, and then shown with an S3 proxy on real processes.

**Symptom.** One 503 whose request ID contained "301" left a period out of the Parquet files, made a restore call an intact segment missing, or hid a fence.

**Cause.** `Get` trusted `gcerrors.NotFound`. In gocloud.dev 0.46.0 that includes any S3 error whose text contains "301", a missing bucket, a 403 of Google Cloud Storage, and a failed DNS lookup for Azure. The last three came from reading the drivers.

**Fix.** `bucket.isObjectAbsent` accepts only each service's own code for an absent object. A directory store whose root is gone is an error too.

**Test.** `bucket`: `TestOnlyTheStoresOwnCodeMeansAbsent`. **Cost.** Three SDK modules became direct dependencies.
