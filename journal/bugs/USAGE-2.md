# USAGE-2: A node's last searches before SIGTERM were not counted

**Found by** a model that checked its record against every promise.

**How it showed.** Clients searched a node until it had gone, and usage had fewer searches than were answered.

**Cause.** The node sent its last report, and only then closed its HTTP port.

**Fix.** It closes the port first, which lets the requests under way end.

**Test.** `GracefulStopTest.aStoppingNodeReportsEverySearchThatItAnswered`, which failed before.
