# Dropped names counted towards the limit for good

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** A service with cells took no new name once it had given out 100,000, dropped ones too. Also, with epochs of 250 ms a healthy node closed connections that wrote to another cell.

**Cause.** A name kept its home after a drop, so that one catalog gave out all its versions. A node greeted each other cell a little less than once an epoch, so it skipped one now and then. If a timer was late just then, it was three epochs behind, and took itself for absent.

**Fix.** From 90,000 names on, the first cell frees those that no collection has, once a minute. A cell's list of names counts only once that cell refuses creates with an older home, and its floor goes to the first cell. To free each name at its drop was weighed: it would take that round for every drop, and a cell's backup could no longer be restored once a dropped name had been reused elsewhere. A node greets four times an epoch.

**Test.** `RegistrarTest.aDroppedNameDoesNotCountTowardsTheLimitAndItsVersionsStillRise` and `aNameIsNotFreedUnderACreateThatCanStillArrive`. `GreeterTest` has the greeter's rhythm on a virtual clock. The probe of real connections was not run again.

**Cost.** In a nearly full directory, each cell sends its names once a minute, and a create that is on its way then gets a retryable 503.
