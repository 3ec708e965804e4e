# Clients went back a version after create

**Found by** a model that tested clients, the command line and engines.

**How it showed.** A client read version 9, made sure that the collection existed, and read the next page of an older pin. Its next search went to a node that was cut off, and was answered from the older version.

**Cause.** `create` and `drop` forgot the version seen, so that the next search would be confirmed. The pinned page, or a caller's own lower `min_version`, then stood in for it.

**Fix.** The version is never forgotten. `SeenVersion` notes instead that a search must be confirmed, until one has been. Only a confirmed answer can lower it, which takes a cluster that was made anew.

**Test.** The case about a create in each client's tests. Without the fix the searches carried `[7, 9, 9]`, and not `[9, 0, 9]`.

**Cost.** None.
