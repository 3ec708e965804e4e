# CLI-51: a restore waited two minutes for a silent coordinator, and then failed

**Found by** a model that ran `restore --collection` under faults.

**How it showed.** Once, the command waited 120 s for one coordinator and gave up.

**Cause.** A paused or cut-off leader closes no connection. `RemoteCatalog` waited out its call's timeout, which is longer than its 15 s of retries, so it never made a second attempt.

**Fix.** While a call is unanswered, the command polls the members, and starts again once one leads in a later term. The time for retries counts from the first failure. A shorter timeout was no cure, since a large catalog's restore needs the long one.

**Cost.** A poll every two seconds during a slow call.

**Test.** `RemoteCatalogTest`.
